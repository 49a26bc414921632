# A third loss is not refused after a batch has ended before its rebuild

**Class:** lost data. **Promise:** F8, and the refusal of a third lost group.

**Trigger.** Of 7 sites, 4 and 5 drain in one batch. Sites 4 and 6 are lost, and `rebalance --lost-site` is interrupted after it has ended that batch. Site 5 stops with intact disks, and is declared lost.

**Expected.** "key range N would have lost the groups [4 6 5] ... bring the others back".

**Actual.** The command needs no flag, and removes group 5 permanently. 5 to 9 of 150 secrets are unreadable, also after site 5 restarts. `status` says "Reads and writes work." `recover` was not tried.

**Cause.** `applyTo` (`internal/redundancy/rebalance/change.go:85`) counts a stripe that awaits its rebuild only by `move.From`. Since 48411d4b, `omitBlockingMoves` drops that move before the rebuild. Any other key range with all three groups still causes the refusal.

**Repeats.** 3 of 3 at f1e5ab33. `CONTROL=1`, 48411d4b's parent and 06ac0273 each passed once.

**Elsewhere.** By reading, a key range with two removed groups also ends its move before its items leave the source, already at 06ac0273. A loss of that source is not counted either.
