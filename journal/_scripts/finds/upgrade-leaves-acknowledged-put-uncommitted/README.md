# After an upgrade, an acknowledged put is unreadable with two sites down

**Class:** PROMISE (availability). **Promises:** B1, C8.

**Trigger:** a client of 669c360 (`RELEASED_BINARY`) dies within 100 ms after an acknowledged put. No worker runs. The cluster is upgraded, and 12 s later two sites fail. `CONTROL=1` kills the client 1 s later.

**Expected:** the 8 surviving shares return the put.

**Actual:** `get` exits with 4.

**Cause (by reading):** since 5b0ca2b a read needs a commit or the votes of a write quorum (`updateChoice`, `internal/register/evidence.go:117`). The restart makes the accepted proposal inherited, so a node's vote query cannot commit it (`hasIrrevocableVote`, `internal/register/retraction.go`). Only a ballot does.

**Elsewhere:** a worker should close the window 4 to 24 s after the upgrade (not run).
