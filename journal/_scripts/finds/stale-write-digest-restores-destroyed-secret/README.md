# A refused write lets a later run restore a finished, destroyed secret

**Class:** a destroy is undone; needs three runs. **Promises:** O5, D4; migration.md: `--state` keeps finished records that are deleted, "even with `--overwrite` or `--restore-deleted`".

**Trigger.** The write of `import --restore-deleted --state` is refused during an outage. The secret is then undeleted. A second run finishes it as `unchanged`, after a conflict on an earlier record. The secret is destroyed. The command is repeated.

**Expected:** `keep-deleted`, as without the first run (`CONTROL=1`). **Actual:** `restore`; the destroyed secret is readable. The output names the path.

**Cause.** `isLaterChange` (`internal/migrate/finished_paths.go:81`) honours a condition's digest forever, and `addPath` (`import.go:271`) cannot record that a path with a started write has since been finished. Delete, undelete and destroy keep the version, so the condition matches again.

**Possible fix.** Use separate digests for "write started" and "finished", and let "finished" take precedence.

**Origin.** de08411 added the condition digests; by reading, 8a66d77 kept this secret. 669c360 fails too, through the frozen position.

**Repeats:** 2 of 2 at de08411; the control passes.
