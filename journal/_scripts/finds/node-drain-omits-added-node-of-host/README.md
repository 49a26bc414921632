# `node drain HOST` omits a node that a later map has on that host

**Class:** false success. **Promise:** O17. A remainder of K7.

**Trigger:** a group is added on existing hosts, and loses 3 members. An operator runs `node drain HOST` from a copy of the cluster directory that has not been used since the addition, and no node answers in its first second. The script pauses the nodes for 1.5 s. One silent site is not enough (0 of 60 runs).

**Expected:** a refusal, because the added group would keep 6 members.

**Actual:** `[0/0]: safe to stop`. The reboot would end that group's epoch.

**Cause:** `cli/node_maintenance.go:37` resolves the selectors once, after the 1 s fetch of `coordinator/maps.go`, which fails silently. `Collect` then adopts the later map, but the node list stays. Resolve the selectors for each report.

**Elsewhere (by reading):** `node wait HOST`; and a host or address that a later map gives to another node, also in `node replace`.

**Repeats:** 2 of 2 on 3ca00ba; the control passes.
