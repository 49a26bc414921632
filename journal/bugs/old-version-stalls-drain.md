# A lost old version can stall a drain (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** An [old version](../../docs/versions.md) stalled a drain if it had lost a stripe and its move needed a refresh. A lost one also blocks [`keys writer remove`](../../docs/operations/keys.md). Both last until that version is destroyed or expires.

**Cause.** A refresh needed all four stripes, and the drain does not discard a retained version.

**Fixed for a version with two whole stripes.** If the refresh in place fails, `rebalance` uses [a refresh that computes each item at its new holder](../refresh-relocation.md). `integration.TestDrainMovesAnOldVersionThatHasLostAStripe` is the former scenario.

**Open** for a version whose items are too few to verify a refresh. The expected-to-fail test `integration.TestDrainNamesAnOldVersionThatCannotMove` now loses three stripes (the drain only).

**No drain can end that without a risk.** It has three ways to empty the group:

|Option|Effect|
|-|-|
|Discard the stripe, or destroy the version|It can lose a readable version. In `integration.TestStalledDrainKeepsAnOldVersionUntilItsDisksReturn`, all members answer and three stripes are gone. One site then returns to its snapshots, and the version is read with the draining group's stripe|
|Copy the stripe without a refresh|The target site has had items of that write, so it could get a second stripe, or a spare a second slot|
|Refresh without verification|One wrong helper then destroys the version, and under 8 items no new item can be computed|

Only the operator knows that no disk will return, and says so by the destroy.
