# A put could time out beside two nodes that pause in turn

**Found by** a model tester who checked 5f517237, which caused it.

**Symptom.** With the [spare budget](../slow-member-redundancy.md) spent, one rack of each site paused, and a second 2.8 s later. In 4 of 4 rounds, 2 to 5 of the 22 puts of the first second failed. Before 5f517237 none did in 2 rounds ([script](../_scripts/finds/put-waits-for-each-paused-holder-in-turn/run.sh)).

**Cause.** The wait of 3 s starts anew with each send, so a put waits for the home and then for its spare. Its timeout is 5 s.

**Fix.** A put waits that long only once. The stores of the test take under 3.9 s instead of 6.2. On a saturated machine the script failed in 3 of 3 runs with the fix, twice with whole seconds of failed puts. With the priority of its processes raised, it passed 3 of 3, and once more for a second tester. It counts only the first second of a pause: two of those four runs had 2 and 3 failed puts in later seconds. Their cause is unknown, and the comparison with 6e39494b did not finish.

**Test.** `register.TestPutWaitsOnceForAHomeAndItsSpare`.
