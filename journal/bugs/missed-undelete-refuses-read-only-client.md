# A site that had missed an undelete refused a read-only client

**Found by** a model tester of [the fix that withholds soft-deleted shares](modified-reader-gets-deleted-shares.md), on real processes. A site was cut off during an undelete, and returned when two others died. In 2 of 3 runs, a certificate with `read` alone was refused, and first answered after 11 and 20 s, although the holders of 8 correct shares were up. One with `read+write` was answered at once, as `read` was before that fix.

**Cause.** The returned holders still knew the version as deleted. They learned the undelete only by the comparison with another group, which runs every 10 s.

**Fix.** A holder that withholds a share asks the voters for later commits of that key, under the existing rule of two witnesses. The reader's next poll gets the share. In 3 runs of the same case, all reads were answered in about 1 s. Taking the reader's word for the undelete would have reopened the earlier bug.

**Test.** `integration.TestReadOnlyClientReadsFromASiteThatHasMissedAnUndelete`. It failed 8 of 8 runs without the fix, and passed 20 of 20 with it.

**Cost.** A modified reader can make a node query 64 keys at up to 12 voters every 0.2 s. If it fills those 64, other keys can wait for the periodic comparison again.
