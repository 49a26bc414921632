# Handed-off stripes whose first spare has a full disk are neither counted nor returned until a scan

**Class:** WRONG, minor; a remainder of `full-disk-owner-repairs-nothing`. **Promises:** R12. 669c360 has it too, and there a scan does not help.

**Trigger:** a site is down, and one member of the handoff group has a full disk during puts. Needs root for tmpfs.

**Expected:** `status` counts 40 handed-off stripes, and all return with the site.

**Actual:** it counts 20. The other 20 have not returned 15 s after the site's restart, while `status` prints "0 stripes handed off". A new epoch of the handoff group returns them; by reading, so does the scan after 30 minutes.

**Cause:** `ClassifyCommit` (`internal/repair/commit.go:32`, `:53`) lets only the first spare queue a whole handoff stripe, and that member cannot save the commit.

**Repeated:** 2 of 2. With the control (free space), all 40 are counted and return. These figures are from the runs of `returned-stripes-reported-beyond-repair`, whose scenario this is; `CHECK=count` changes only the verdict.
