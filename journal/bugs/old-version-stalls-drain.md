# An old version that has lost a stripe can stall a drain (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** An [old version](../../docs/versions.md) stalls a drain if it has lost a stripe and its move needs a refresh. A lost one also blocks [`keys writer remove`](../../docs/operations/keys.md). Both last until that version is destroyed or expires.

**Cause.** A refresh needs all four stripes, and the drain does not discard a retained version.

**State.** Not fixed. The expected-to-fail test is `integration.TestDrainNamesAnOldVersionThatCannotMove` (the drain only).
