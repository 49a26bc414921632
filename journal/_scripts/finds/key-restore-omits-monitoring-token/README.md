# A cluster directory from the key backup gives gateways a bundle that cannot start

**Class:** runbook, false success of `init`. Minor: no data is lost.

**Promises:** O17, O18; keys.md, "Back up and restore".

**Trigger:** no fault in the cluster. Run `keys backup` and `keys restore` as keys.md writes them, then `init` on the restored directory. Start a gateway from its bundle, as on a new or reinstalled host.

**Expected:** the gateway runs.

**Actual:** `init` exits with 0. The gateway exits with 1: "read monitoring_token_file: … no such file or directory". `sharevault monitor --dir restored` fails alike.

**Cause:** the documented sources, `cluster/{keys,ca.pem*,cluster.json}`, omit `monitoring-token`. Only a new cluster gets one (`internal/admin/provision/monitor.go:26`), and `writeBundle` skips each absent file (`bundle.go:98`).

**Repeats:** 2 of 2; the control passes.

**Elsewhere (by reading):** the backup also omits `config/` and `replacements/`. The operator's edits of configurations therefore return to their defaults at the next `install-host`, and a used `--id` replaces its node again.

**Fix:** add the token to the runbook's command, which the script reads from keys.md.
