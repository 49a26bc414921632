# Two workers can outbid each other for 10 s (open)

**Found by** 5,000 new seeds on e1dac030: 100 from each of 10 offsets in each of the five families, from 31,000 on. Only 400631064 failed. It fails on 32ddcf31 too.

**Symptom.** After the faults had ended, a refresh timed out. It took effect half a second later, and no answer was wrong.

**Cause.** A trace of the replies shows two workers proposing for the path in turn. Each phase takes 0.1 to 0.3 s, and each worker's next prepare arrives before the other's accepts. The seed has one liar in each group; whether that matters, and why the retry delays do not separate the two, was not established.

**State.** No fix was tried.

**Test,** expected to fail: `sim.TestTwoWorkersOutbidEachOtherForTenSeconds`.
