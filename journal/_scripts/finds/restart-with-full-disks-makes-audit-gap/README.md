# Restarting nodes with full disks leaves a permanent gap in the audit

Found by a model tester at 32ddcf31.

- **Class:** does not heal. **Promises:** S14, B3.
- **Trigger:** the disks of 3 members of one group fill. They are restarted one at a time by SIGTERM, and then get space again. No disk is lost.
- **Expected:** "An outage that loses no disk ends proved once the nodes return."
- **Actual:** a minute later `audit` exits with 1, with a gap in 7 of 9 claims: two members "both lack a log of epoch ...". `secrecy` stays proved.
- **Cause:** a member whose message log is unwritable still confirms and installs epochs. `internal/cluster/epochs/events.go:24` ignores the result of `OnDurable`. The records stay in memory, and the stop discards them ("closing the message log failed"). The first restart starts an epoch that the other two never log. They refuse material meanwhile, but no record shows that (`internal/audit/epochs.go:224`).
- **Repeats:** 2 of 2, and once in a random campaign. `CONTROL=1` frees the disks before the restarts, and is proved (1 run). With 2 members it was proved twice.
- **Elsewhere, by reading:** a concurrent loss in another site extends the gap to `secrecy`. A stalled disk has the same window.
