# Dead nodes cannot get new addresses if the map has never changed, so writes stay down

Class: HANG. Promises: O16, O20, B9. **Regression** of 8c026b6: 669c360 passes.

**Trigger.** A 5-site cluster has never published a map; its map service is healthy. Four machines die in each of 3 groups. The operator moves disks, or replaces nodes, to new addresses.

**Expected.** The addresses are published, and puts resume.

**Actual.** `map set-address` and `node replace --inventory --powered-off --without-majority` exit with 1: "the map service is empty … reaches a group in 2 sites, expected at least 3". Yet 38 of 50 nodes answer, in all 5 sites. No flag overrides this; only the old addresses can bring a group back.

**Cause.** `loadLatestMap` (`internal/rebalance/session.go:97`) treats version 0 as a re-formed service. `checkAnsweringSites` (`reachability.go:37`) counts only groups with 7 answering members, which the address change would restore.

**Repeated** 2 of 2 on 4083898. The control (any earlier publication) passes.

**Elsewhere** (read only). A service that really was re-formed has the same deadlock. With 5 sites, two sites down and 4 dead nodes in a third suffice.
