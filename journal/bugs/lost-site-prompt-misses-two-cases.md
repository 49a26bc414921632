# `rebalance --lost-site` could omit its request for consent

**Found by** the model that wrote the check, by reading. Tests then reproduced both cases.

## A suspension after the check

**Symptom.** Two groups that are being removed become a failover pair, and acknowledge deletes, between the check and the publication. The survivors' votes were then inherited, and the deleted secrets returned.

**Cause.** [The check](../holders-of-a-write.md) judged one poll, before the map changed.

**Fix.** Every run repeats it under the published map, before it moves a key range that has lost two groups. The suspension of the survivors cannot close without the pair, so its evidence lasts. Until the consent, those key ranges refuse.

**Cost.** A resumed run that needed `--accept-data-loss` needs it again.

**Test.** `integration.TestSuspensionAfterTheCheckOfARemovalNeedsConsent`.

## A joining target

**Symptom.** The target of a move inherits, votes with two groups, loses its disks, and recovers under a map without the key range. The loss of those two groups then asked for nothing.

**Cause.** The check counted a target that had not inherited as the holder of its own votes.

**Fix.** It does not count. Nothing tells it from a target that never voted, because the map does not date a move.

**Cost.** If two groups of a key range are lost before its target has inherited, their removal needs `--accept-data-loss`, although it usually loses nothing.

**Test.** `status.TestClaimsAndPromptsMatchTheQuorumsOfTheRegister`, which now counts such a target as lacking the write, and `integration.TestRestartedProcessesAreNoSubstitutes`. Neither runs the loss of the target's disks.
