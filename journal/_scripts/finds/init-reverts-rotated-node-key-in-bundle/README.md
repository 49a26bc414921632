# `init` overwrites a rotated node key in a bundle

**Class:** lost data, in an unusual layout. **Promises:** O21 ("`init` replaces no key"), A17.

**Trigger:** nodes run without systemd from `cluster/bundles/HOST/config/NAME.toml` (deploy.md: "run ... `--config BUNDLE/config/NAME.toml`"), as on one machine. Their keys are rotated and retired by keys.md. Then `init` runs again, as in upgrade step 4. `install-host` is not affected, and deploy.md keeps the cluster directory on an operator's machine.

**Expected:** `init` keeps the key, or refuses.

**Actual:** it overwrites the only copy of each current key with the retired one, and exits with 0. No node starts again.

**Cause:** `writeBundle` in `provision/bundle.go:112` replaces each file that differs, without the rule of `install-host`: only a new certificate key replaces a node key.

**Elsewhere (by reading):** without systemd, copying a changed bundle over a host's, as with `rsync`, has the same effect.

**Repeats:** 2 of 2 on 3ca00ba; the control passes.
