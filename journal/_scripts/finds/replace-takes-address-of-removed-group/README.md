# `node replace --inventory` publishes the address of a removed group

Class: false success. Promises: O16; replace-node.md ("Takes the node's address from this inventory").

**Trigger.** No fault. A site has two groups. Drain the first, and do not delete its inventory entry yet. Give a dead node of the second a new address, and run `node replace --inventory`.

**Expected.** The new address, or a refusal like that of `init`.

**Actual.** Exit code 0. The published map has the address of the drained group's member with the same index. The new node key and certificate go into the bundle of that decommissioned host, and the intended host gets none. Only the address in the output shows the error.

**Cause.** `FindAddress` (provision/plan.go:182) indexes the inventory by position among the groups that are not removed. It does not compare the other 9 addresses, and its conflict check skips removed groups.

**Repeated.** 2 of 2 (9defd8c, 332d64c). Control (entry deleted first): passes.

**Elsewhere (read only).** An inventory with a new group inserted before existing ones is misread likewise.
