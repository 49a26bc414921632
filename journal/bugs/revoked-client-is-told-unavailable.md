# A revoked client is told that the cluster is unavailable (open)

**Found by** a model tester, on real processes.

**Symptom.** A command under a revoked certificate exits with 4, "cluster unavailable", after its timeout. An expired one exits with 6.

**Cause.** Nodes close the connection after the handshake, without a reason. The client cannot fetch the revoked keys either.

**State.** No fix was tried. A reason would be a new frame of the transport, and one lying node must not be able to end a client's retries with it.

**Test,** expected to fail: `integration.TestRevokedClientIsToldThatTheClusterIsUnavailable`.
