# A destroy waited for the backoff of a departure

**Found by** a model that tested the erasure fixes, by counting the items of real processes.

**Symptom.** A site returned from a snapshot that preceded a refresh. It rightly kept the old items, because their successors awaited `rebuild`. 12 s after the destroy of all 200 secrets it still held 1,106 items. The manual promises about 2 s.

**Cause.** Such an item is a departure, whose attempts are up to 32 s apart. Only an attempt read the record again.

**Fix.** For 3 s after the commit of a destroy, the departures of its key have no backoff. The attempt itself is unchanged, so it erases nothing that it would have kept. One retry would not suffice, because an attempt with the earlier state may be in progress.

**Cost.** A map entry for 3 s, and up to 4 more attempts for a departure that the destroy does not end.

**Test.** `replica.TestDestroyInterruptsTheBackoffOfADeparture`.
