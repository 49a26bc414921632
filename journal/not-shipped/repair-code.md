# Additions to repair-code.md

**Not shipped.** These passages extend [repair-code.md](../repair-code.md). Their code exists only in commit 66d0846, which squashes the commits named below.

[Compact items](../compact-items.md) later replaced the AES seed, the alignment and the mask keys that are described below.

