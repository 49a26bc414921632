# After `certificate issue --force` by root, a gateway silently keeps its old key and rights

Class: PROMISE (false success). Promises: A4 (docs/certificates.md: new key or rights are "Adopted"), A16 ("keeping their owner").

**Trigger.** A gateway runs as an unprivileged user. Root narrows its rights in place with `certificate issue gateway-0 --force --allow 'read:*'`, which exits with 0.

**Expected.** The files keep their owner, as with `certificate renew`, and PUT answers 403.

**Actual.** The files belong to root with mode 0600. PUT still answers 200 after 15 s, and the gateway logs nothing about it.

**Cause.** internal/identity/keypair.go:54 and :57 use `atomicfile.Write`, not `Replace`. `startPool` in internal/coordinator sets no `OnReloadError`, so clients and gateways discard every reload error.

**Repeated.** 2 of 2. Control (`chown` afterwards): 403.

**Elsewhere** (not run). The next restart, or a revocation of the old key, stops the gateway. `Write` also replaces a symbolic link and leaves its target unchanged. `--force` overwrites `NAME.toml`, which discards a longer `delete_retention_seconds`.
