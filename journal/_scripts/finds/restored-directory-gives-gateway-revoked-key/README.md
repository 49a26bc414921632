# A directory restored from the key backup gives a gateway its revoked key

Class: PROMISE. Promise: O21, and the changelog's "No host receives a revoked key". Not a regression: 669c360 reuses the old name as soon as the gateway returns, so the script's set-up does not apply to it.

**Trigger.** A gateway is deleted, revoked and added again on its host, as `gateway-0-1`. Later the cluster directory is restored from the files of the documented key backup (`keys`, `ca.pem`, `cluster.json`). The operator runs `init` and `install-host`.

**Expected.** The gateway keeps its name, or `init` refuses.

**Actual.** Both exit with 0. The host's working unit is replaced by the revoked `gateway-0`, which answers 503.

**Cause.** That backup (`docs/operations/keys.md`) lacks `server-names.json`. Without bundles, `inferNames` (`internal/provision/names.go:130`) tries only the default name, whose retired HTTPS certificate still matches the host.

**Repeated** 2 of 2 on 4083898. The control (no deletion) passes.

**Elsewhere** (read only). Monitors. After such a restoration, a surviving second gateway gets a new name, with no instruction to revoke its old one.
