# Ageing runs fail on a busy machine (fixed)

**Fixed** by the [reconciliation loop](../repair-loop.md), after overload was found to be the trigger. The rest is from before that.

**Found by** the [ageing runs](../ageing.md). Runs 1 and 2 had stripes beyond local repair, up to 112, and run 3 had 5 for 10 s. Runs 4 and 5 passed on a quieter machine, with no change aimed at the failure. Run 1 still read every secret.

**The cause is not established.** The schedule kills a node about every 15 s, whether or not repair has finished. Runs 1 and 2 shared the machine with three more clusters at a load average of up to 800, and repair fell behind. That run 3 had two missing items and a third on a rebooting node was inferred from times; the samples do not name the group.

The code had two faults that delay repair when deaths and reboots overlap: [each departure restarted the delay of all absent members](restart-loop-postpones-repair.md), and [a delay or hold-off stopped repair onto homes too](planned-restart-holds-off-unexplained-loss.md). Both are fixed. Nothing shows that either caused these failures.

**Attempts to reproduce.** At e105007, after those fixes, a run shared the machine with promise checks and tests, and ended with 13 stripes beyond local repair ([figures](../../docs/reference/verification.md#ageing)). Up to 2,564 stripes had no spare, and 238 of 300 deaths were repaired before their replacement. Its cause was not traced. There is no test, because no deterministic trigger is known. A next run should record each group's epochs and backlog, to tell a starved repair from a waiting one.
