# `rebalance --lost-site` can omit its request for consent (open)

**Found by** the model that wrote the check, by reading.

**Symptom.** By reading: it counts a joining target as a holder of its own votes, which matters after the loss of the disks of 3 groups. It also misses a suspension that opens after the check of a `--force` removal.

**Cause.** [The check](../holders-of-a-write.md) judges one poll, before the map changes.

**State.** Not fixed, and not tested.
