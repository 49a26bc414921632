# After `keys writer add --from` a newer ring, `rewrite` makes every secret unreadable

Class: lost data (the outdated ring still has the key), false success. Promises: A18, B1.

**Trigger.** Rotate the writer key (the script uses `remove --force` after `rewrite` and `sign`). On a host that missed the rotation, run `keys writer add --from CURRENT_RING`, then `keys writer rewrite`. The documents describe `--from` only with an older ring.

**Expected.** A refusal, or no change.

**Actual.** Both exit with 0. All 5 secrets are under the removed key, and `get` with the current ring exits with 4.

**Cause.** internal/writerkey/ring.go:109 (`RestoreKeys`) inserts missing keys as the oldest. `CheckActiveKey` (writerkey/cluster.go:48) and `isKeyOutdated` (keyadmin/writerkey.go) infer age from that order.

**Repeated.** 2 of 2. The control (no `add --from`) passes, 1 of 1.

**Elsewhere (read only).** Puts and imports from that host pass the same check.
