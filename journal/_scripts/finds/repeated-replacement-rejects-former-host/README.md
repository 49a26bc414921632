# A replacement at a new address cannot be repeated by host

**Class:** false failure, minor (model-labelled). **Promise:** O16; replace-node.md: "a script may retry". Not caused by 8e8dd23.

**Trigger:** run `node replace OLD_HOST --id ID --powered-off --inventory FILE` twice, with a new address in the inventory.

**Expected:** exit code 0 and the same output.

**Actual:** exit code 1, "the cluster map has no node".

**Cause:** `internal/cli/node_maintenance.go:36` resolves the host by the map that the first run has changed.

**Elsewhere,** by reading: if a host has two nodes and the first run stops between them, the repetition exits with 0 and reports only the second. The first may lack its bundle until `init`.

**Smallest fix** (not tried): with `--inventory`, accept only a name or `GROUP/MEMBER`; the test's first command then refuses. A complete fix saves the former address in the record of `--id`, and matches the selector against it too.

**Repeats:** 2 of 2 at 65e2c59. `CONTROL=1` passes.
