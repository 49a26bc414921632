# Open: a restore of several chains can prefer older data

**Found by** the model that rewrote the restore and by its model tester, by reading. The restore exits with 0 in each case.

- A full backup of format 3 from a slow clock loses against an earlier chain.
- An increment follows a wipe, and its predecessor of format 3 hides a later backup of format 3 in another chain.
- The exporting host and one of only two answering sites share a wrong clock.

**Not fixed.** Format 3 has only one host's time, and nothing that orders two histories of a path. Trusting that time in the second case would let one slow clock cause stale secrets without any wipe. See [the options](../restore-order.md). Naming the directories of one chain avoids all three.

**Test.** `migrate.TestChainsOfFormat3CanHideNewerData`, which is expected to fail, has the first two.
