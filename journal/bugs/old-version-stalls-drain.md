# A lost old version can stall a drain (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** An [old version](../../docs/versions.md) stalled a drain if it had lost a stripe and its move needed a refresh. A lost one also blocks [`keys writer remove`](../../docs/operations/keys.md). Both last until that version is destroyed or expires.

**Cause.** A refresh needed all four stripes, and the drain does not discard a retained version.

**Fixed for a version with two whole stripes.** If the refresh in place fails, `rebalance` uses [a refresh that computes each item at its new holder](../refresh-relocation.md). `integration.TestDrainMovesAnOldVersionThatHasLostAStripe` is the former scenario.

**Open** for a version whose items are too few to verify a refresh. The expected-to-fail test `integration.TestDrainNamesAnOldVersionThatCannotMove` now loses three stripes (the drain only).
