# A failed publication forks the map through the map cache

**Class** (model-labelled): wrong answer; O14, O20. 0a30b28 is incomplete.

**Trigger.** Site 4 is lost. The other nodes stop during the first publication of `rebalance --lost-site`, which fails with "too few nodes have it". The map servers lose their disks. A second cluster directory runs `configure --former-servers-stopped --without-group 4`, both true, and then `set-address`. The first directory repeats its command.

**Expected.** No fork, and the acknowledged address stays.

**Actual.** `map show` reports two maps with one version. The repeated `rebalance` exits with 0 and reverts the acknowledged address.

**Cause.** `Session.Publish` calls `InstallDocument` (`internal/rebalance/session.go:203`) before any node has the version. `OnInstall` (`internal/coordinator/maps.go:39`) writes it to the operator's map cache, which every later command loads. Only the map file waits for the quorum, and `TestMapThatNoNodeHasIsNotAcknowledged` checks only that file.

**Elsewhere,** by reading: `loadLatestMap` caches the service's undelivered version likewise. `REMOVAL=0` uses `set-address` and no lost site; it has no complete run.

**Repeats.** 2 runs on de08411 showed it; the control passed.
