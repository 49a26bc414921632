# `role set` silently drops PEM blocks

- **Class:** false success; security. **Promises:** A11, and "In a PEM chain, only the leaf signs" (`docs/guide/access.md`).
- **Trigger:** a PEM file starts with a UTF-8 byte order mark, or concatenates files without a final line feed, as `vault write -field=certificate` saves them.
- **Expected:** `role set` uses every block, or refuses the file.
- **Actual:** it exits with 0. With `--public-key-file` and a chain, the leaf is dropped: its JWTs get 403, and JWTs that the authority signs get 200. With `--authority-file`, 2 of 3 authorities are dropped, and their clients get 403.
- **Cause:** `pem.Decode` skips a malformed block, in `internal/gateway/login/keys.go:43` and `certificate.go:87`. `identity/rotation.go:84` already guards against that.
- **Repeats:** 2 of 2. `CONTROL=1` passes.
- **Elsewhere, not tested:** `internal/cluster/revocation/list.go:99` and `denylist.go:100` have the same loop.
