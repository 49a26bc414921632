# A command with an expired certificate exits with 1, not 6

Class: PROMISE (minor). Promise: H10. docs/cli.md: "6: the certificate lacks the right, or has expired".

**Trigger.** `certificate issue --ttl 2s`, and 4 s later `get`, `put`, `delete` and `list`.

**Expected.** Exit code 6.

**Actual.** Exit code 1 from all four.

**Cause.** internal/identity/credentials.go:121 rejects the certificate while loading it, and `client.Open` returns that error without `ErrPermissionDenied`. Only a client that was opened before the expiry reaches the check in `checkRights`.

**Repeated.** 2 of 2. Control (a valid certificate without the right): 6.

**Elsewhere** (not run). `client.Open` in the library, and every operator command.
