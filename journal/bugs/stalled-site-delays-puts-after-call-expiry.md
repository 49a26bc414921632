# After 30 s, a stalled site delayed every put by 3 s

**Found by** a model tester who checked 5f517237, which caused most of it. It was never released.

**Symptom.** The disks of one site were frozen, under 20 puts a second. From second 31 until the thaw, the median put took 3.1 s. Before 5f517237 it took 40 ms, and about one put a second took 1.7 s ([script](../_scripts/finds/stalled-site-delays-puts-after-call-expiry/run.sh)).

**Cause.** A node with a stalled disk answers pings, so only the age of its oldest unanswered call shows the stall. Calls expire after 30 s, and each expiry reset that age. The members then looked prompt, the handoffs spent the [spare budget](../slow-member-redundancy.md), and each put waited 3 s to learn the stall anew.

**Fix.** The delay of an expired call is typical of its node until the next reply. The script's median fell from 3,070 to 74 ms.

**Test.** `coordinator.TestExpiredCallKeepsANodeLateUntilItsNextReply`.

**State.** In the first 3 s of a stall, the puts beyond the budget still wait for 3 s, by design.
