# One collector's gap in `secrecy` spread to the verdicts of all other partitions

**Found by** [the fourth full-size run](../where-the-time-goes.md#the-audit). One collector had [a gap in `secrecy`](lagging-collector-loses-logs-of-dead-nodes.md) that the other of its partition did not have. Whenever it was within a minute of that one, the 6 collectors of the other partitions reported the gap too, so their verdicts alternated and then kept it.

**Cause.** A collector selects the best current reports of each partition, and compared them by their worst claim alone. Both had the gaps that the loss of 5 members causes in other claims, so they tied, and the verdict took the worse status of each claim.

**Fix.** A report is also omitted if another is better in some claim and worse in none. A sound violation still counts from any report.

**Test.** `audit.TestClaimIsProvedByOneCollectorAlthoughBothHaveGaps`. The large run was not repeated.
