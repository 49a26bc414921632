# A lagging collector can report a gap in `secrecy` for separate losses (open)

**Found by** [the fourth full-size run](../where-the-time-goes.md#the-audit).

**Symptom.** A rack was wiped, and 225 s later 5 members of a group in another site. One collector then had a permanent gap in `secrecy` and `one_stripe_per_site`: "node 28/6 lacks a log together with node 45/0 incarnation 1 and node 45/1 incarnation 1". The other collector of its partition reconstructed both claims.

**Cause.** A paced collector defers its senders, so a node that dies takes all deferred frames along. The 5 members' logs ended 270 s before their death on that collector, and 89 s before on the other. The two losses overlapped only on the first. The gap is true of its evidence: it lacks both ends of any exchange in that time.

**Options, on paper.** A collector could store current frames without auditing them, but [that filled its disk](slow-collector-fills-its-disk.md), and its segments have no holes. It could fetch a dead node's frames from another collector, which is a new protocol, and that one may have pruned them. A [smaller lag](paced-rounds-read-ahead-of-uploads.md) shortens the overlap.

**State.** Not fixed. The gap [no longer spreads](gap-of-one-collector-spreads.md) to the verdicts of other partitions. `audit.TestLaggingCollectorJoinsSeparateLossesToASecrecyGap` is expected to fail.

A later review found no small fix. The lagging collector cannot tell whether the two losses overlapped, so only another collector's evidence could lift its gap. No code was tried.
