# A context's cause changes the class of an error, so an unsaved put is confirmed

Lost data and wrong answer in plain use of the Go library; B1, B2, C3, C5, H13. Model-labelled.

**Trigger.** Operations share the context of `errgroup.WithContext`, whose cause is the first error of a sibling. No fault.

**Expected.** A canceled operation is `ErrUnavailable` and nothing else.

**Actual.**
- After one path is absent, `Get` of existing secrets satisfies `errors.Is(err, ErrNotFound)`.
- After one put is indeterminate, the puts that never started satisfy `errors.Is(err, ErrIndeterminate)`. `SettleWrite(ctx, err)` finds the sibling's command, settles that, and returns version 1 and nil. The path was never written.

**Cause.** `%w` of `context.Cause(ctx)`: `client/read.go:69`, and `client/client.go:202` with `internal/cluster/coordinator/retry.go:59`.

**Repeats.** 2 of 2: 18 of 23 and 18 of 22 confirmed puts are absent. The control, a cancellation without a cause, passes.

**Elsewhere.** `ErrConflict`, `*ConflictError` and `*DeletedError` leak alike. See `client/writerkey_check.go:188,250`, `client/list.go:138`, `client.go:255`, `listing/quorum.go:73,116`, `signedset/round.go:200` and `coordinator/caller.go:31`. `bulk/run.go:46` cancels the jobs' own operations with a cause. The gateway needs the cause of `WithCallerCheck` to keep its class.
