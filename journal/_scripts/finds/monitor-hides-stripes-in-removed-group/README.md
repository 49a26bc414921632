# The monitor hides stripes in a removed group

**Class:** false health. **Promises:** O27; changelog, "No false Healthy or Repairing"; monitoring.md, group state "whole".

**Trigger:** a site is lost, and `rebalance --lost-group` or `--lost-site` is interrupted after it has removed the group.

**Expected:** "Action required", and `StripesUndecodable` ("Local repair cannot restore a stripe").

**Actual:** most secrets have 12 shares until someone runs `rebalance`. The badge says "Repairing", every group is "whole", and `cluster_repair_remaining_seconds` is 0. The inputs of the share and repair alerts are normal, and the removal has ended `GroupNotServing` and `NodesNotReady`. No rule uses `cluster_healthy`. `status` is right.

**Cause:** only `status/report.go:171` and the share bound use `LostStripeCount`. `monitor/state.go:87` and `monitor/exporter.go:55` ignore it, and `state.go:131` calls each other unhealthy report "Repairing".

**Elsewhere (by reading):** a map fork, or an unverifiable later map, also gives "Repairing" and "whole", without a problem line (`view.go`, `listProblems`) or an alert.

**Repeats:** 2 of 2 on 3ca00ba; the control passes.
