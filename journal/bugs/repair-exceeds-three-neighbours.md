# Some repairs need more than 3 neighbours, or other sites (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Seven triple losses of a stripe need 4 helpers. By default, gateways also [rebuild](../../docs/reference/rebuild.md#automatic-rebuild) a stripe beyond local repair across sites, and the dealer of a [renewal](../../docs/reference/refresh.md#renewal-of-spares) computes up to 7 items of a secret.

**Cause.** A stripe has 7 items of rank 4. After some triple losses no 3 survivors span a lost item, and after 4 losses the site lacks the rank.

**State.** Not fixed. The expected-to-fail test is `repair.TestSomeDecodableLossesNeedAFourthHelper` (the first only).
