# `force-recovery` without two groups loses writes after one restored site

**Class:** WRONG ANSWER, after a false assurance. **Promises:** B2, C12. The help says "--without-group loses no acknowledged write unless two other sites have restored or lost their disks"; `docs/operations/blocked-recovery.md` agrees.

**Trigger:** sites 0, 1 and 2 record 5 puts while site 3 is down. Sites 1 and 2 stop. Only site 0 is restored from a snapshot. The operator runs what `status` names: `node force-recovery --without-group 1,2`.

**Expected:** a refusal that asks for `--accept-data-loss`, or current values.

**Actual:** exit 0, and 5 of 5 reads return the old value. 2 are still stale directly after sites 1 and 2 return.

**Cause:** `internal/catchup/evidence.go:94` clears `LacksDisks` at 2 covering groups. With 2 groups absent, only one of the others need have the write, so one rollback suffices.

**Suggested fix:** set `LacksDisks` if a key range has 2 absent groups, and correct the help and runbook.

**Repeated:** 2 of 2 at 1af2f10. Control (no snapshot): exit 0. The released program lacks the command and refuses the reads: exit 0.

**Elsewhere (read only):** one absent group plus one removed group.
