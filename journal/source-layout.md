# Directories that name the parts of the system

**Problem.** `internal/` had 83 directories side by side, so the tree did not show where a read, a repair or the audit happens.

**Decision.** 14 directories, in an order that every import follows; [the architecture](../docs/reference/architecture.md#source-layout) lists them. No package was merged and no identifier renamed, so that earlier work can still be ported. The same step named the module `github.com/wayward-custody/sharevault`. Nothing is published under that name.

[`_scripts/move-packages`](_scripts/move-packages) did the move. A review had measured that a port from 66d0846 conflicts in 153 files if both sides move, and in 307 if only one does. After the script, 402923b and 66d0846 each build. With the argument `-` it converts a patch: the one for compact items then applies to the moved 4434d3a, and builds.

The script changed neither the table of the layout nor its test, which a second commit rewrote. Paths in this journal are those from before the move.
