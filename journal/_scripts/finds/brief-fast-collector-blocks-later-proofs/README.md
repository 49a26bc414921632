# A collector whose clock was briefly ahead blocks later proofs for that offset

Found by a model tester at d8b6ecce. 5c90908f introduced it. Needs a C compiler and jq.

- **Class:** false verdict; does not heal. **Promises:** S16, C12, and "A finding of that period lasts until the correction".
- **Trigger:** a node's clock jumps a day ahead, and 4 s later the collector's. Both are corrected after 10 s. Later, with right clocks, two members of another site lose their disks.
- **Expected:** `audit --since` proves a period that starts 30 s after the loss.
- **Actual:** `NOT PROVED`, with `affected_until` a day ahead. By reading, a jump of a year blocks proofs for a year.
- **Cause:** `updateUndatedPeriods` (`internal/audit/undated.go:50`) takes the collector's jump for the correction, and saves its wrong time as `Until`. No later round lowers that.
- **Possible fix:** reopen a period whose `Until` is in the auditor's future, so that the next round closes it again.
- **Repeats:** 2 of 2, with an hour and a day. `CONTROL=1` and 06ac0273 pass.
