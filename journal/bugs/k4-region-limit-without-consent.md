# Commands lift the region limit without consent

**Found by** a model that read the code. `rebalance --lost-site` and `map set-site` could leave a region with under 2 sites outside it. That region then takes 3 stripes, and `status` stayed "Healthy", because it counted against the lifted limit.

**Fix.** Both need `--exceed-region-limit`. `--force` and `--accept-data-loss` were rejected for it, because each also waives a check against the loss of data. `status` says "At risk" for such a map, unless all its sites were always in one region.

**Remains.** No program can tell a misspelled region from a new one, beyond case and punctuation.

**Tests.** `rebalance.TestLossThatBreaksTheRegionLimitNeedsItsOwnConsent`, `status.TestMapWithTooFewRegionsIsAtRisk`.
