# Consecutive processes of a client cause a false violation

**Class** (model-labelled): false verdict; incomplete fix in c7ee85b. **Promise:** B3.

**Trigger.** Puts run with a file that lacks the third collector. After the last has exited, puts run at once with the same certificate, a complete file and another log directory. No two processes overlap, unlike in the known issue (`CONCURRENT=1`).

**Expected.** `audit` on that collector reports `matching` as a gap.

**Actual.** It reports `violated`, and seven other claims as gaps.

**Cause** (by reading). `internal/audit/awaited.go:197` compares a receipt's time with a chain's start and end without the time margin. A node logs a receipt after its sender has exited, within the next process's chain.

**Repeats:** a race; it showed in 2 of 3 runs, so run it 5 times. The control waits 3 s between the two series, and gave a gap (1 run).

**Elsewhere** (by reading): clock skew within the margin does the same.
