# Two workers can outbid each other for 10 s

**Found by** 5,000 new seeds on e1dac030: 100 from each of 10 offsets in each of the five families, from 31,000 on. Only 400631064 failed. It fails on 32ddcf31 too.

**Symptom.** After the faults had ended, a refresh timed out. It took effect half a second later, and no answer was wrong.

**Cause.** A trace of the ballots shows three delegates. Each prepare took about 340 ms and each accept was then preempted. The liars of the seed were a wrong guess: the simulator runs the nodes' clocks 8 times too fast in it, so a reservation of 830 ms lasted 104 ms, less than a round trip. Nothing else separated the delegates. They retried twice at once, and then waited at most 160 ms. On real nodes that takes a ballot that outlasts its reservation, which is at most 2 s.

**Fix.** From its third preempted accept, a delegate waits a random time up to that of a ballot, and then up to two. A rejected prepare retries as before, because it may have taken the reservation. A longer reservation was rejected by reading: its limit of 2 s would be 250 ms in that seed.

**Cost.** A batch whose accepts are preempted three times in a row can wait that long, although the path is free.

**Tests.** `register.TestDelegateLeavesTimeForABallotAfterRepeatedPreemptions`, and the seed in `sim.TestDelegatesFinishWithoutReservations`.
