# A slow upload wrote 41 s after its revocation

**Found by** a model tester: headers at a cut-off gateway 23 s after the revocation, and the body 18 s later.

**Cause.** The token was verified once, before the body.

**Fix.** `confirmToken` verifies it again, with its rights and addresses: before a change starts, in each attempt of a patch, in the register's check between promises and accept, and before a result is sent. A change of the mount, which had no check of its caller, now makes that check too.

A change that is proposed in time can complete later, as can one whose gateway pauses between the check and the accept. Only nodes that verify tokens could prevent that. A listing's record is synced after its check, which takes at most 5 s.

**Test.** `gateway.TestTokenIsCheckedWhenItsRequestTakesEffect`, `TestTokenThatExpiresDuringItsRequestReadsNothing`, `TestSlowUploadWithAValidTokenSucceeds`. The last guards against a mistake of the first version: it counted the upload toward the 5 s in which a change must start, so the script passed for the wrong reason, with 503.

**Cost.** One more verification for a read and two for a change, without I/O: 0.4 µs each for a token from `token create`, and 1.3 to 1.9 µs for a login token (`BenchmarkVerifyToken`, once, on a busy machine).
