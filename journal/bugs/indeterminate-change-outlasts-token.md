# An indeterminate renewal revived an expired token

**Found by** a model, by reading the code. A renewal that had answered 501 reached the other nodes later, and a token that had got 403 worked again.

**Cause.** Copies of the signed set merge without a ballot, so no read can exclude an entry that a minority holds. See [the fix for refused renewals](refused-renewal-revives-expired-token.md).

|Option|Verdict|
|-|-|
|Nodes refuse a renewal after the expiry|By reasoning: one that a minority took in time still spreads, or an acknowledged one is lost in a catch-up|
|Each refusal of an expired token first revokes it|By reasoning: correct, but every expiry then needs a write quorum and fills its role|
|An intent that must be durable before the expiry|Tried first. It refused a renewal 1 ms before the expiry, which an existing test requires|
|**An intent that must be durable within 2 s of the expiry**|Chosen. Only an intent without its renewal needs that revocation|

**Fix.** See [the format](../../docs/reference/formats.md#tokens). `model/token_renewal.pml` checks it, with four seeded bugs. Its first assertion failed: if that revocation itself reaches only a minority, one gateway refuses while another serves the renewal, until the revocation has spread. That holds for every interrupted revocation, and the token does end.

**Tests.** `login.TestDelayedRenewalRevivesNoRefusedToken`, `TestDelayedRenewalExtendsATokenThatNoGatewayHasRefused`, `TestRenewalWhoseIntentIsLateHasNoEffect`.

**Cost.** A second write for each batch of renewals, so at most one more sync a second for each gateway. A request within 2 s of its token's expiry waits for the rest of that time. A gateway that cannot write revocations answers 503 for an undecided token until the intended expiry.

**Bound.** A write of a secret that was proposed before its token ended can still complete. [No fix exists](../../docs/reference/threat-model.md#what-no-revocation-can-do): a proposer that finds it accepted cannot tell whether silent nodes have acknowledged it. Making the revocation wait for such writes would void its bound of 30 s in a partition.
