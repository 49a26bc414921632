# A gateway with a slow clock accepts expired tokens and secret IDs

**Class:** security. **Promises:** A10, C12 (clock jumps cost time, never a right answer).

**Trigger:** a token, a login token and a secret ID expire after 4 s, and a gateway refuses all three. Its clock then steps back by 4 minutes.

**Expected:** they stay expired, or the gateway answers 503.

**Actual:** 35 s after the step, both tokens read the secret, and the secret ID logs in. Another gateway refuses all three.

**Cause:** `VerifyToken` (`internal/gateway/token/verifier.go`), `checkSession` (`internal/gateway/login/verify.go`) and `LogIn` (`service.go`) compare expiries with the local clock alone. Each read of the signed set returns `quorumTime`, which the nodes have reached, but only horizons and the operator's commands use it.

**Repeats:** 3 of 3. `CONTROL=1`, without the step, passes.

**Elsewhere, by reading:** a JWT's `exp` and a login certificate's validity use the same clock. This is the verifying side of `fast-gateway-clock-extends-login-token`; a fix that only dates new tokens by the nodes' clocks leaves it.
