# An empty `--bound-cidr` binds nothing

**Class:** security. **Promise:** A13.

**Trigger:** `token create ... --bound-cidr "$NETWORK"` or `role set ... --bound-cidr "$NETWORK"` with an unset variable.

**Expected:** exit code 1, as for any other value that is no network.

**Actual:** exit code 0 without a warning. The token reads from any address. `role set` removes the existing binding of the role, so a login that answered 403 now answers 200.

**Cause:** `internal/cli/token.go:54` uses `StringSliceVar`, which parses an empty value as an empty list, so `ParseCIDRs` has nothing to refuse.

**Repeats:** 3 of 3. `CONTROL=1`, with a real network, passes.

**Elsewhere:** it is the mistake of `empty-into-mirrors-over-whole-cluster`. A check of string flags alone misses slice flags. By reading, `role set --authority-file ""` with `--jwks-url` falls back to the host's authorities.
