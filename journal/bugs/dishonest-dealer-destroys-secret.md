# A faulty dealer or a modified writer can destroy a secret and its retained versions (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Holders cannot tell if the deltas of a [refresh](../../docs/reference/refresh.md) are no sharing of zero, and erase the old items. Gateways deal by default. A [modified client](../../docs/reference/threat-model.md#a-modified-client) with `write` alone can also destroy all retained versions.

**Cause.** The sharing is not verifiable, and nodes check a proposer's rights, but not that its state follows from the previous one. A fix needs commitments to the deltas.

**What a fix would gain.** Considered by reasoning; nothing was built.

|Cause|Result|
|-|-|
|A fault in the dealer's memory or the network|Already refused. `sharing.SplitZero` hashes the deltas and then checks that they share zero, and each holder checks its digest. The test has to forge that digest|
|A hostile dealer or writer|It has the right to write, so `max_versions` valid puts evict every version. No check of a refresh or a state can stop that, and only a backup helps|
|Commitments to the deltas|A hash that is linear over GF(2^8) is not collision resistant, and Pedersen commitments need a prime field, and so a new format of every item. [They](../refresh.md) would stop neither row above|
|A read of the new items before the commit|The dealer would learn the secret, and a hostile one skips it. A second party needs the right to read every path, and doubles a refresh's cost|

What is left for verification to catch is a defect in the dealer's own check.

**State.** Not fixed. The expected-to-fail test is `integration.TestDeltasThatAreNoSharingOfZeroDestroyASecret` (the dealer only).
