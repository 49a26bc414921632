# The logs of an unpublished group block the audit (open)

**Found by** a model tester: script `unpublished-group-blocks-audit`. Between `dev add-group` and `rebalance`, `audit` exits with 1 and asks for the latest map, which it has. The collector stays proved. 669c360 reports a false violation instead.

**Cause.** The command loads only the published groups, and `checkGroupIsKnown` takes any other group's log as evidence of an outdated map.

**Change.** The error now names `rebalance`, which ends the refusal. The refusal remains.

**Rejected.** Loading the unpublished groups would demand logs from nodes that never started, or whose logs the collectors still refuse. Skipping their logs could hide a leak.

**Test.** `audit.TestUnpublishedGroupBlocksAudit` is expected to fail.
