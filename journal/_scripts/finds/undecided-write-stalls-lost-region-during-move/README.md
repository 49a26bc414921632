# An undecided put stalls the removal of two sites that were lost during a move

**Class:** does not heal. **Promises:** F8, O8.

**Trigger.** A `rebalance` has unfinished moves. Two sites are lost while clients put. Run `rebalance --lost-group 3,4`.

**Expected.** It finishes, and writes resume.

**Actual.** Each run exits with 1: "the rebuild left stripes incomplete: map[awaiting_decision:16]", also without load. Writes fail for 20% of the keys, and stripes stay in the removed groups. `status` advises the command that fails, and `rebuild` fails too.

**Cause, by reading.** A key range whose earlier move blocks its lost move keeps two removed primaries, and so has no write quorum. `rebuildFirstStripes` (`internal/redundancy/rebalance/losses.go`) needs a whole rebuild before the next round starts that move. `internal/redundancy/rebuild/run.go:150` counts the undecided write of such a range even with `SkipsRemovedGroups`, and no ballot can decide it.

**Repeats.** 1 of 1 at 32ddcf31 and at 3ca41fa0, and 2 of 2 in a random campaign. `CONTROL=1` (no puts at the loss) and `MOVE=0` (no unfinished move) each passed once.

**Elsewhere.** Any other wait of that rebuild that needs a ballot in such a range.
