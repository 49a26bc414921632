# A login after `revoke-tokens` returns a token that is already revoked

False success, minor; A9 ("a new token works at once"), H1. Model-labelled.

**Trigger.** A gateway is cut off for under 30 s. `role revoke-tokens` exits with 0. Three seconds later a service logs in at that gateway.

**Expected.** 503, or a valid token. **Actual.** 200 with `lease_duration` 3600. The token gets 403 at all 5 gateways, for good. A client that logs in again only near its expiry stays locked out for that hour.

**Cause.** `internal/gateway/login/service.go:103`: `LogIn` requires a read that began after the arrival only for a denial. If `WaitForRefresh` times out, it signs the generation of its old copy, against its own comment. The cost of the fix is that such a gateway answers logins with 503.

**Repeats.** 2 of 2, and first in a random token campaign. The control passes.

**Elsewhere.** Over 256 concurrent logins also skip the refresh (`token/verifier.go`, `maxWaiterCount`). In 11 bursts of 800 after `revoke-tokens`, those were refused, and no token was invalid.
