# A crash right after acknowledged puts makes the audit report a permanent violation

**Class:** false verdict. **Promises:** B3, C9.

**Trigger:** all nodes and the writing gateway are killed, or lose power, within a second of a put. They restart with intact disks. An item of that put is repaired before the collector has evaluated the gateway's log.

**Expected:** `audit` exits with 0 once every log has arrived.

**Actual:** 60 s after the repair, `matching` is violated: an honest node "sent material of write …, but that write was erased, or no client sent it". Seven other claims become gaps. The gateway's log has all 28 sends.

**Cause (by reading):** all 28 receipts have `evidenceRecovered`. `mergeTransfer` (`internal/audit/write.go:197`) folds each client send into its receipt, and `hasOrigin` (`internal/audit/settle.go:139`) ignores recovered transfers even with a matched send. `settleFacts` (`:17`) then never settles them, and `checkOrigin` (`:184`) reports the violation.

**Repeated:** 2 of 2, and once in a power-loss campaign. Control (2.5 s before each kill): exit 0. It depends on a race.

**Elsewhere:** `isRecoveredAfterDrop` (`settle.go:146`) uses the same test.
