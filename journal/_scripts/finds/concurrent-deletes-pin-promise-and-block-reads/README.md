# With two sites down, concurrent failed deletes make a secret unreadable

Class: PROMISE. Promises: C7, C8, B1.

**Trigger.** Two sites are paused or cut off. Afterwards, 10 or more `sharevault delete` or `undelete` commands run at once on one path. None is interrupted; each exits with 4 or 5.

**Expected.** Each withdraws its promise, and the secret stays readable.

**Actual.** `get` exits with 4 and gateways answer 503 until a site returns. Other paths are readable. Unlike in `interrupted-writer-blocks-read-with-two-sites-down`, no writer stopped.

**Cause** (from reading; the threshold agrees). A new client has not noticed the outage, and runs its own ballot (internal/register/submission.go:62). The ninth promise moves the lowest into `PinnedPromise` (record.go:140), which `Withdraw` (record.go:84) cannot remove.

**Repeated.** 3 of 3, one with `COMMAND=undelete`. It is a race: earlier versions that tried one path showed it in 3 of 6 runs. Control (8 commands) passes; so did single tries with 2, 3, 6 and 9.

**Elsewhere** (not run). `Merge` copies promises to nodes that get no withdrawal. Readers with a write right also run ballots.
