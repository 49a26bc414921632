# `refresh --max-age 0` succeeds and skips secrets imported with a future time

**Class:** false success, security. It confirms a lead of `keep-versions-import-reports-eight-retired-holders`, and has the same cause.

**Promises:** R17; refresh.md: `--max-age 0` refreshes "Everything".

**Trigger:** no fault. `import --keep-versions` reads records whose `created_time` is one hour ahead, as from a source with a wrong clock or time zone. All clocks of the cluster are right. Run `refresh --max-age 0`.

**Expected:** each secret has new shares, or the import or the refresh fails.

**Actual:** exit code 0. `recover` shows that 20 of 20 secrets keep their write ID. The import also accepts the year 9999.

**Cause:** `GetDealTime` (`internal/redundancy/refresh/list.go:185`) takes the imported `CreatedAt` as the time of the split. `selectCandidates` (`scan.go`) ignores each write dealt after the start of the pass.

**Repeats:** 2 of 2; the control passes.

**Elsewhere (by reading):** `--before`, the count of retired holders and `keys node prune` use that time. After the lost-ring runbook, `import --overwrite` refused to replace two such secrets, with exit code 4 (seen once): `client/read.go:81` compares `CreatedAt` with the ring's creation.

**Fix:** store the time of the split apart from the imported creation time.
