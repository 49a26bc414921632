# A put can time out beside two nodes that pause in turn (open)

**Found by** a model tester who checked 5f517237, which caused it.

**Symptom.** With the [spare budget](../slow-member-redundancy.md) spent, one rack of each site paused, and a second 2.8 s later. In 4 of 4 rounds, 2 to 5 of the 22 puts of the first second failed. Before 5f517237 none did in 2 rounds ([script](../_scripts/finds/put-waits-for-each-paused-holder-in-turn/run.sh)).

**Cause.** The wait of 3 s starts anew with each send, so a put waits for the home and then for its spare. Its timeout is 5 s.

**Attempt.** One wait for each put (`unlanded-fix.patch`, beside the script) shortened the stores of the test from 6.2 s to under 3.9 s. The script still failed in 3 of 3 runs, with 2, 5 and 23 puts. In the last two, whole seconds of puts failed after the nodes had resumed, which no run without the patch showed. The machine was saturated, so the patch may be innocent, but there was no time to show that.

**Test.** `register.TestPutWaitsForAPausedHomeAndAgainForItsSpare` is expected to fail.
