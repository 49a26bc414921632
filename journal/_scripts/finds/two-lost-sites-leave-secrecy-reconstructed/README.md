# `secrecy` is reconstructed although two sites lost the same period

**Class:** false claim status; the overall verdict stays NOT PROVED. **Promises:** B3; docs/audit.md, "Logs lost together", third row.

**Trigger:** sites 3 and 4 stop with seals. They run again while the collector and the other sites are down, lose their disks, and are replaced.

**Expected:** `secrecy` and `one_stripe_per_site` are `gap`, as in the control, which omits the stop.

**Actual:** both are `reconstructed`, beside 20 listed gaps in two sites.

**Cause:** for an epoch that no log names, `concludeGap` lowers only `nodeClaims`, and assumes a witness for different groups (`internal/audit/overlaps.go:69`). `findRemoteLoss` runs only for logged epochs (`epochs.go:279`). e251b66 did not change this code.

**Repeated:** 2 of 2 at 1f2b6d9: this script, and the control of `replacement-proves-unlogged-life`. The control passes.
