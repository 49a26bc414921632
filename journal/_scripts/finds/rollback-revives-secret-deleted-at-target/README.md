# A rollback revives a secret that was deleted at its target time

**Class:** wrong answer (false success). **Promises:** V14, V4.

**Trigger.** Delete a secret, take the time T, undelete it, and then delete it again or put another value. Run `rollback --to-time T`. No fault.

**Expected.** The path had no secret at T, so it stays deleted, or is `kept`, or `failed`.

**Actual.** `restored`, exit code 0. The rollback undeletes a secret that was deleted both at T and now, and puts the withdrawn value over the current one. versions.md says only that undeletes are not rolled back; here the command writes a state that the path had neither at T nor before the run.

**Cause.** `internal/admin/rollback/plan.go`, `findSource`, last case: only the present `DeletedAt` shows a deletion. An undelete clears it, and a second delete replaces it.

**Repeats.** 2 of 2; `CONTROL=1` (no undelete) passes. A random model also hit it on 4 of 480 paths.

**Elsewhere.** A rollback's own undelete erases the same evidence.
