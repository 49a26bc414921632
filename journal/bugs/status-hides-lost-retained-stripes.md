# `status` passes while retained versions have lost stripes

**Found by** a model tester. A wiped site returned after its secrets were put again. `status` exited with 0 and claimed 16 shares, and `recover` found 12.

**Cause.** Such stripes were kept out of every count, so that a lost old version would block nothing.

**Fix.** They clear the exit code, lower the share bound and the read tolerance, fire the alert, and name `rebuild`. They are still no problem of their group, so drains and replacements continue.

**Rejected.** Exempting versions below 8 shares. A node knows only its own stripe, and "16 of 16" beside an unreadable version is false too. `rebuild` names those versions instead, so that the operator can destroy them.

**Tests.** `status.TestLostRetainedStripeLowersTheBoundAndBlocksNoMaintenance`, `integration.TestLostRetainedStripeIsReportedUntilItsRebuild`, `TestLostRetainedVersionBlocksNoOperatorTask`.

**Cost.** `status` fails until a wholly lost version is destroyed or expires, by default after 7 days.
