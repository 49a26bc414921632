# A node without a log revokes an earlier proof

**Class:** the proof does not resume.

**Trigger.** A gateway loses the tail of its log, and the audit is proved. Later a group is added, one of whose nodes never starts and is replaced.

**Expected:** PROVED. **Actual** at 7359ca7: every claim has a gap at the time of the gateway's loss.

**Cause.** `checkContinuity` in `internal/audit/gaps.go` starts the gap of a node without a log at time 0.
