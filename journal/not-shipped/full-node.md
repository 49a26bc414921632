# Additions to full-node.md

**Not shipped.** These passages extend [full-node.md](../full-node.md). Their code exists only in commit 66d0846, which squashes the commits named below.

[A smaller node](node-size.md) and [its CPU time](node-cpu.md) have the later changes.

