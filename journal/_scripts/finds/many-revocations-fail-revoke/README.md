# With many revoked keys, `certificate revoke` always exits with 4

**Class:** does not heal, false "unavailable"; regression. **Promise:** docs/certificates.md#revocation (exit code 0 if 7 members of each group confirm; 4,096 keys).

**Trigger:** 50 healthy nodes hold 4,000 revoked keys. Revoke one more. No fault.

**Expected:** exit code 0.

**Actual:** exit code 4, "fewer than 7 members of group 4 answered", after 15 s of CPU time. Repeating does not help. Since 6e3a2fd a CLI `put` also waits 1.9 s (0.2 s before); since 387d8f8, `status` 1.8 s.

**Cause:** `addOrder` (internal/revocation/trusted.go:30, from 728c19a) verifies the signature before it looks for a duplicate, under the list's mutex. Every node returns the whole list to a new process: 200,000 serial verifications exceed `exchangeTimeout` (10 s). The release skipped known orders first.

**Repeats:** 6 of 6 commands in 4 clusters at d74ae7f, one with `SITES=12 KEY_COUNT=1700`. The control passes. The released program passes, in 1.3 s.

**Elsewhere (calculated):** the cost is nodes times keys, so 600 nodes fail from about 250 keys. `certificate revocations`, `keys sign` and `keys authority retire` also ask every node.
