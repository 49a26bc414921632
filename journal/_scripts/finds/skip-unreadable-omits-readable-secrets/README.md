# `export --skip-unreadable` omits secrets that `get` returns

**Class:** no backup of a damaged cluster; an incomplete fix of skip-unreadable-export-saves-nothing. 669c360 saves nothing either. The exit code is 4, and the paths are named. **Promise:** O2; backup.md: "save what a damaged cluster still has".

**Trigger:** four of five sites keep 3 of their 10 nodes.

**Expected:** a backup with the 12 of 30 secrets that `get` returns. **Actual:** an empty backup. With `CONTROL=1` (4 nodes each), it holds all 23 readable secrets.

**Cause:** `internal/migrate/export.go:148` never reads a path with `IsRangeMissing`. A listing needs 4 members in each of 2 groups (`listing/quorum.go:28`), but a read also accepts 8 share positions (`IsReadQuorum` in `placement/quorum.go`).

**Possible fix:** one `Get`, without retries, for such a path.
