# With over 2,048 revoked keys, the authority cannot be rotated

Class: a state that does not heal. Promise: A19.

**Trigger.** No fault. Revoke 2,100 keys, well below the documented 4,096. Rotate the authority.

**Expected.** All four steps succeed.

**Actual.** `keys sign` exits with 1: "the list has 4096 revocations, which is the limit; rotate the authority". It signs neither the token table nor the map, so `keys authority retire` refuses.

**Cause.** `SignRecords` (keyadmin/authority.go) adds a second order for each key while both authorities are trusted. The limit counts orders, not keys (revocation/denylist.go:151), and an order's ID includes its signer's certificate (revocation/order.go:86).

**Repeated.** 2 of 2 at 332d64c. Control (20 keys): passes.

**Elsewhere (read only).** Each `keys sign` by another operator or after a renewal adds another copy, so 500 keys fill the list in 8 such runs. That also blocks step 3 of the writer key rotation.
