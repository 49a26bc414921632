# A collector added by the runbook reports a false violation

**Class** (model-labelled): false verdict; the cause is in the runbook. **Promise:** B3 (the message log proves secrecy).

**Trigger.** Follow "Replace, move or add a collector" (docs/operations/deploy.md:98) for a third collector. A client from an earlier `certificate issue` then makes one put.

**Expected.** The new collector proves, as the others do.

**Actual.** `audit` there exits with 1: `matching` is violated and `secrecy` a gap. `status` shows its proof standing still for about 2 minutes, and then `matching (gap)`. Correcting the client's file and running `log ship` does not heal it: the client has deleted the segment.

**Cause.** `init` updates `collector_addresses` only in the cluster directory. That row and the output of `init` omit the files from `certificate issue`; only the next row mentions them. `internal/logship/copies.go:101` deletes a segment once the listed collectors have it. After a move (by reading), clients keep segments for 48 hours.

**Repeats:** 2 of 2. The control updated the client's file first. This script always puts with the outdated file, requires `matching` to be a gap, and then corrects it and runs `log ship`.

**Elsewhere:** other operators' configurations, and copies of the cluster directory.
