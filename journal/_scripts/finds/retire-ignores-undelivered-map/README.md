# `keys authority retire` ignores a map that only the service has

**Class.** False success; does not heal. Promises O12, A19, and keys.md: `retire` verifies "the cluster map". Model-labelled.

**Trigger.** The nodes stop during the cluster's first map change, after the service has stored it. They return, and the operator rotates the authority before running `rebalance`.

**Expected.** `keys sign` signs that version again, or `retire` refuses.

**Actual.** Both exit with 0. `rebalance` and `set-address` then fail with "the map service has an unusable cluster map". `keys sign`, `status` (with a warning) and `map-service status` exit with 0. By reading, restoring the retired certificate or emptying the service ends it.

**Cause.** `signChangedMap` in `internal/cli` and `keyadmin/authority.go:90` use the nodes' map, which has version 0, and never read the service's. Before b2d49e9, the operator's cache had version 1.

**Repeats.** See the tester's report.

**Elsewhere.** By reading, any version that an operator with an old certificate fails to publish after `keys sign`.
