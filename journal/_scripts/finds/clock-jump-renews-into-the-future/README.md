# A clock jump makes servers adopt certificates of the future

**Class:** does not heal.

**Promises:** C12 (clock jumps cost only time), A3, A4.

**Trigger:** the clocks of a site with a collector jump ahead for 45 s, past the certificates' renewal time, and are corrected. The script jumps almost a year, only to shorten the random delay of up to 20 minutes. `SCOPE=collector` moves one machine's clock.

**Expected:** every server serves again after the correction.

**Actual:** the collector renews itself, the gateway and most of the site's nodes, valid from a year ahead. 60 s after the correction all peers still refuse them: the site has no epoch, and no log is shipped. `status` advises starting processes that are running.

**Cause:** `CertifyRenewal` (`internal/security/identity/renewal.go:41`) dates the certificate by the collector's clock, and `RenewCertificate` (`internal/cluster/enrollment/renewal.go:84`) checks it by the same wrong one. Afterwards `ReloadFiles` sees no changed file, and `RunRenewals` (`:52`) skips a certificate outside its validity.

**Repeats:** 2 of 2, and once with `SCOPE=collector`. The control, whose collector keeps the correct time, passes.

With `SECOND_YEAR=1 RESTART=1` (run once), the renewal has overwritten the only valid certificate, and a node fails to start: "certificate has expired".
