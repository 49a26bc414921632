# A paused gateway resubmits an abandoned put over the check-and-set that settled it

Class: PROMISE. Promise: docs/guarantees.md, "any later check-and-set that succeeds" settles an indeterminate write; docs/http-api.md calls a broken connection indeterminate. A remainder of `cas-does-not-settle-indeterminate-put`.

**Trigger.** Contended HTTP puts wait at paused workers. Their own gateway pauses too, and the callers close their connections. `put --cas N` then succeeds. The workers resume, then the gateway. All pauses end within 1.5 s.

**Expected.** The value of the check-and-set stays.

**Actual.** The abandoned puts overwrite it.

**Cause** (from reading). The gateway handles the queued `StatusSuperseded` reply before net/http cancels the request's context. internal/register/writer.go:207 assumes that the caller still waits, and raises `VersionLimit` above the check-and-set. Settling (internal/gateway/settle.go:45) keeps the raised limit. Checking the context alone would race too; the socket already holds the disconnect.

**Repeated.** 3 of 3 at b1e7d77: 12, 16 and 25 of 32 paths. The control, which pauses only the workers, has 0. 669c360 has it too (19 of 32).

**Elsewhere** (not run). Destroy and purge use the same code. A disconnect that never reaches the gateway needs only the paused worker.
