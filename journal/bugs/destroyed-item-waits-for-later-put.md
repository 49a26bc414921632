# A restored site keeps a destroyed item until it has the stripe of a later put

**Open.** A model tester found it on real processes. 6e39494b has it too.

**Symptom.** Four secrets were purged and put again, and two sites then returned to snapshots from before the purge. They caught up, but kept all 56 items of the purged versions: 8 shares of each. Without the second put they erased them. A version that was evicted and then destroyed by its number stayed likewise. [The script](../_scripts/finds/destroyed-item-waits-for-later-put/run.sh) shows the first case.

**Cause.** `State.AllSuccessors` exempts a destroyed version only while the state has its entry. For any other version, the item waits until its stripe of the latest write is verified. A restored site obtains that stripe only from an operator's `rebuild`, and never if that write is lost.

**Why it stays.** No fix was tried, for lack of time. `DestroyedVersion` identifies only the highest destroyed version, so the state cannot tell the lower ones from evicted ones. An item that the state does not name might need no wait at all, which takes a check of `model/lost_write.pml`.

**Test,** expected to fail: `register.TestItemOfAPurgedVersionWaitsForALaterPut`.
