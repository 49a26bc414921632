# A restored site keeps a destroyed item until it has the stripe of a later put

**Partly fixed.** A model tester found it on real processes. 6e39494b has it too.

**Symptom.** Four secrets were purged and put again, and two sites then returned to snapshots from before the purge. They caught up, but kept all 56 items of the purged versions: 8 shares of each. Without the second put they erased them. A version that was evicted and then destroyed by its number stayed likewise. [The script](../_scripts/finds/destroyed-item-waits-for-later-put/run.sh) shows the first case.

**Cause.** `State.AllSuccessors` exempts a destroyed version only while the state has its entry. For any other version, the item waits until its stripe of the latest write is verified. A restored site obtains that stripe only from an operator's `rebuild`, and never if that write is lost.

**Fix.** The state records the latest version at the last purge or destroy of all versions (`ClearedVersion`, record format 9). An item of such a version, or of the highest destroyed one, waits for nothing (`register.TestItemOfADestroyedVersionAwaitsNoLaterPut`).

**What remains.** The wait still applies to an evicted version that was destroyed by its number, if a higher one was destroyed too, and to an item whose node restarted in the 2 s between the commit and the erasure, because an item does not carry its version. Erasing every unnamed version below the highest destroyed one was rejected: a ballot names such a version again if the put that evicted it is lost.

**Test,** expected to fail: `register.TestItemOfTheLowerOfTwoDestroyedVersionsWaitsForALaterPut`.
