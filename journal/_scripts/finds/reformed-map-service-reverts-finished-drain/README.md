# A re-formed map service lets an older cluster directory revert a finished drain

Class: false success, and a state that does not heal. Promises: O20, O12; map-service.md ("the next change starts from the latest one"), grow.md ("A removed group never returns").

**Trigger.** Drain two groups. After an outage, empty and `configure` the map service. While no node answers, run `map set-address` for 10 nodes from an older copy of the cluster directory, such as a restored key backup. Start the nodes.

**Expected.** `set-address` refuses without the nodes' map.

**Actual.** Each call exits 0. Version 10, derived from version 0, replaces version 5 on the nodes. The removed groups own their ranges again, a third or more of the puts fail, and `rebalance --lost-group 4,5` refuses. Reads succeed.

**Cause.** `loadLatestMap` (rebalance/session.go:89) ignores every failed exchange. `CheckSuccessor` (placement/move.go:146) checks no ancestry, and lets removed groups and range versions go back.

**Repeated.** 2 of 2. Control (nodes run): passes.

**Elsewhere (read only).** Fewer calls leave an ignored map, or two maps with one version. `node replace --inventory` shares the path. `distributeMap` (session.go:170) succeeds although no node took the map.
