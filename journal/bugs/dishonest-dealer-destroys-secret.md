# A faulty dealer or a modified writer can destroy a secret and its retained versions (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Holders cannot tell if the deltas of a [refresh](../../docs/reference/refresh.md) are no sharing of zero, and erase the old items. Gateways deal by default. A [modified client](../../docs/reference/threat-model.md#a-modified-client) with `write` alone can also destroy all retained versions.

**Cause.** The sharing is not verifiable, and nodes check a proposer's rights, but not that its state follows from the previous one. A fix needs commitments to the deltas.

**State.** Not fixed. The expected-to-fail test is `integration.TestDeltasThatAreNoSharingOfZeroDestroyASecret` (the dealer only).
