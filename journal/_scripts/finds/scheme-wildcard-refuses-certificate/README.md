# The subject `spiffe:*` no longer matches any SPIFFE ID

**Class:** availability (minor); a regression of 7de1fbc7. **Promise:** access.md: "a subject with `:` matches URIs"; O16.

**Trigger:** a `cert` role with `--subject 'spiffe:*'`, and a certificate for `spiffe://example.com/web`.

**Expected:** a login, as at 9494dd22. **Actual:** 403, although `role set` succeeds and the changelog asks for no change.

**Cause:** `matchesURI` (`internal/gateway/login/names.go`) lets a pattern without `://` match only opaque URIs.

`CONTROL=1` uses `spiffe://*`.
