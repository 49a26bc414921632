# Slow disks refuse contended puts

Class: refusal; a **regression** against 669c360. Promises: C8, C14. Model-labelled.

**Trigger.** One site is down, and 2 or 3 members of another have `--iops 2`. Four clients put to 16 paths.

**Expected.** Spares replace slow homes. The released program refused none of 5,100 puts: median 70 ms, maximum 209 ms.

**Actual.** Most paths have a median of 0.6 to 3.5 s. About 2% of puts fail after 5 s with "too few nodes can store or vote".

**Cause.** Item checks (41631ba) need no disk sync, but `selectTracker` (internal/coordinator/execution.go:179) counts their replies as vote times. Slow members then appear fast. A scratch build that returns nil for `TypeCheckItem` refused no put.

**Second cause.** In that build about a fifth of the paths still take seconds, and under CPU load 10 of their 46 puts were indeterminate. Probably each ballot awaits its confirmation for 1 s (internal/register/confirmation.go:43), so queued commands exceed `minSubmitTimeout` (submission.go:13) and delegates compete.

**Repeated.** Every run at bc5cec9, also with `MEMBERS="1 4"`; once at 34e8efb. Released program: 0 of 2. Control: 0 of 1.
