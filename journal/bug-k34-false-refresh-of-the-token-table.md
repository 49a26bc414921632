# A client can destroy the token table by a false refresh

**Found.** A model reviewer found it by reading the code; see [lying-nodes.md](lying-nodes.md). The test shows the permission, not the destruction.

**Cause.** `read+write:*` permitted a refresh of reserved paths, which that client may not change. A dealer whose deltas are no sharing of zero destroys the value.

**Open.** Expected to fail: `signing.TestClientWithoutWriteAccessMayRefreshAReservedPath`.
