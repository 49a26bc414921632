# Additions to cpu-per-operation.md

**Not shipped.** These passages extend [cpu-per-operation.md](../cpu-per-operation.md). Their code exists only in commit 66d0846, which squashes the commits named below.

- The rest was [later found](message-cost.md#the-lost-throughput) to have the same cause, in reads too.
