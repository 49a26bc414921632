# A client ignores its saved replacement evidence for groups that its map file lacks

Class: a revoked machine is accepted. Promise: A8.

**Trigger.** Add a group, and keep a client's map file, as grow.md permits. Replace a node of that group; the client saves the evidence. The old machine boots and reaches no other node. Start the client again.

**Expected.** It refuses the old machine.

**Actual.** It connects, and `status` counts the old machine as reachable. No stale read was attempted; this widens K11 to clients that have the evidence.

**Cause.** `startPool` loads the revocation file (coordinator/pool.go:114) before `startExchanger` installs the cached map. `addCertificatesLocked` (revocation/list.go) skips a group outside the present map, and a map change does not reload the file. Each start lacks the evidence until a pull from another node, at 2 s or later.

**Repeated.** 2 of 2 (9defd8c, 332d64c). Control (current map file): passes.

**Elsewhere (read only).** Gateways and the library use the same order (pool.go:54). After an authority rotation, lists keep evidence under the retired authority, which no starting process accepts.
