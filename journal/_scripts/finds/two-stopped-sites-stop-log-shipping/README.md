# Two stopped sites make a nearly full collector refuse all logs

**Class:** availability; regression of e251b66. **Promises:** S14; docs/message-log.md, which says that a declaration ends the deferral.

**Trigger:** the collector's space above its reserve is 1.5 times its state. Two sites are killed; their logs are shipped and declared.

**Expected:** running nodes ship. The exit code checks only this, before the audit.

**Actual:** after about 20 s they get 503, "reserved for a late log", although none is late. `audit --logs` on the collector's directory then reports `log_integrity` violated for all 30 running nodes, whose chains end *after* the proof does.

**Cause:** `advanceProof` (`internal/audit/coverage.go:281`) now holds `AuditedUntil`, which `updateCutoff` (`internal/collector/latelogs.go:76`) takes for a late log. By reading, `--lost` does not end it.

**Repeated:** 2 of 2 at 1f2b6d9. The control (one site) and the parent of e251b66 ship for the whole 60 s.

**Unexplained:** in both of those, some logs stopped 1 to 3 s after the final `audit` started, which then reported `log_integrity` violated too. Its private state may have used the last 1.4 MB above the reserve.
