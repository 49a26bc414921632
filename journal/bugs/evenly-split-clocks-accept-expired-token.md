# With two answering sites, one slow clock revived expired tokens

**Found by** a model tester of [the fix for single clocks](fast-gateway-clock-extends-login-token.md). Two of four sites were down, and a third was 10 minutes slow, with its gateway. That gateway returned a secret to an expired token. With all sites up it answers 503.

**Cause.** `Clock.GetRange` widened the range only if the local clock was outside both medians. The local clock thus broke a tie, although it shares the time source of its site.

**Fix.** The range spans the local clock and both medians. `/readyz` still fails only if the local clock is outside the medians, so that a tie does not take every gateway out of service.

**Repeats.** The script showed the bug in 2 of 2 runs, and passes 3 of 3.

**Test.** `login.TestLocalClockBreaksNoTieBetweenTwoSites`.

**Cost.** While the answering sites are split evenly, the gateways with the right time also answer 503 to a credential that has expired by the other half. They cannot tell which half they are in.
