# Two replayed CRLs undo a revocation that the gateway has seen

Found by a model tester at d8b6ecce, which introduced it.

- **Class:** security. **Promise:** "A certificate that any answer lists gets 403" (`docs/guide/access.md`), and the guard against replays in `refreshState`.
- **Trigger:** an issuer puts a certificate on hold, releases it, and later revokes it. The gateway has the third CRL. The first and then the second are replayed before they expire.
- **Expected:** 403.
- **Actual:** 200 and a token.
- **Cause:** `mayReplace` (`internal/gateway/login/statussource.go:41`) takes any older answer that lists the same serials, and `refreshState` then stores its older `thisUpdate`. The second replay counts as later.
- **Possible fix:** keep the `thisUpdate` of the latest answer that lists each serial, and remove a serial only for a later answer that is not in the future.
- **Repeats:** 2 of 2. The control, with one replay, passes, and so does 06ac0273.
- **Elsewhere, by reading:** OCSP responses take the same path.
