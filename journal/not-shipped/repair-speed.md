# Additions to repair-speed.md

**Not shipped.** These passages extend [repair-speed.md](../repair-speed.md). Their code exists only in commit 66d0846, which squashes the commits named below.

[The cost of each repaired item](repair-per-item.md) continues this entry with compact items.
