# A revoked client was told that the cluster is unavailable

**Found by** a model tester, on real processes.

**Symptom.** A command under a revoked certificate exited with 4, "cluster unavailable", after its timeout. An expired one exits with 6.

**Cause.** Nodes closed the connection after the handshake, without a reason. The client cannot fetch the revoked keys either.

**Fix.** A node sends a frame of kind 9 before it closes. A pool believes it while it is the result of the latest dials of 2 members of one group, and keeps dialing. Operations then end with `ErrRevoked`. On real processes, `get`, `put`, `delete`, `undelete`, `list` and `history` exited with 6 after 80 to 304 ms, and a new certificate worked.

|Option|Assessment|
|-|-|
|A TLS alert|Go sends `bad_certificate` for every refusal, also for the transient ones of a wrong clock or a new authority|
|The signed order in the frame|A lying node could relay the order of a revoked operator, and the client cannot ask others about it|
|`ErrPermissionDenied`|An import would count each record as failed, and a gateway would answer 403, which blames its caller's token. `ErrRevoked` therefore accompanies `ErrUnavailable`|

A second model tester paused both witnesses and then installed a new certificate. Their refusals counted for 10 s more, and ended its operations. A refusal now counts only for the credentials that were presented (`transport.TestNewCertificateEndsARevocationBeforeItsWitnessesAnswer`).

**Cost.** One frame kind in the unreleased `sharevault/5`. An operation that starts without any connection has one more goroutine. One that is running at the revocation still waits for its timeout, and `import` for its 60 s of retries. `status` and the other commands that use the nodes directly are unchanged.

**Test.** `integration.TestRevokedClientIsToldOfItsRevocation` and `transport.TestOnlyTwoMembersOfOneGroupEstablishARevocation`.
