# A future-dated CRL still hides a revocation if the next one drops an entry

Found by a model tester at d8b6ecce.

- **Class:** security. **Promise:** "A certificate that any answer lists gets 403", within 5 minutes (`docs/guide/access.md`).
- **Trigger:** a CRL revokes Y and omits X, which the previous one listed, as after X's expiry or release. One or both are dated 2 hours ahead.
- **Expected:** 403 for Y after 5 minutes.
- **Actual:** Y gets a token, in all three cases. By reading, that lasts an hour, and all logins of the issuer then get 503, for as long as its clock is over a minute ahead.
- **Cause:** if `mayReplace` (`internal/gateway/login/statussource.go:41`) is false, `refreshState` discards the whole answer, with its new revocations.
- **Possible fix:** always add the revocations of a verified answer. Let dates decide only removals.
- **Repeats:** 2 of 2 in each case. The control gave 403.
- **06ac0273** has the bug only if the first CRL alone is ahead. The other two cases are regressions.
