# With over 2,048 revoked keys, the authority cannot be rotated

Class: PROMISE. Promises: A19, A6. docs/certificates.md permits 4,096 orders.

**Trigger.** Revoke 2,100 keys, then follow "Rotate the authority".

**Expected.** `keys sign` and `keys authority retire` succeed.

**Actual.** Each `keys sign` fails with "the list has 4096 revocations, which is the limit; rotate the authority", before it signs the token table. `retire` refuses with "run `keys sign`". By reading, `retire --force` would leave the token table and the revocations unverifiable.

**Cause.** internal/keyadmin/authority.go:42 adds a second order for every key, because an order's ID includes the signer's certificate (revocation/order.go:86). Both count toward the limit (revocation/denylist.go:151).

**Repeated.** 2 of 2, and once by separate commands. Control (2,000 keys) passes.

**Elsewhere** (not run). Each `keys sign` with another or a renewed operator certificate copies all orders again, so far fewer keys can fill the list. `certificate revoke` then fails permanently, and the rotation that its message advises is blocked. A rotation also drops no key.
