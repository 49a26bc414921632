# A donor's cancelling digests hide records

**Found.** A model reviewer found it by reading the code; see [the reviews](not-shipped/lying-nodes.md). The test shows a node that lacks a record after a pull from an honest donor.

**Cause.** A digest was the XOR of public 64-bit hashes, so any 65 records have a subset that cancels. A first donor withholds such commits, or invents such promises. Later donors then see no difference.

**Fix.** From commit 66d0846, whose reviews list the rejected digests. A digest includes the 84-bit sum of the committed ballot times, which each missing or older commit lowers. Promises and accepted proposals are hashed under a salt of one pull. The node compares a reply with digests that it computed before the request.

**Cost.** Digests double, to at most 18 MB on a node, and so do the comparison messages. Digests are not stored.

**Open.** With a partition, commits that the honest donors lack can still offset withheld ones until they learn them. `catchup.TestCommitsThatADonorLacksOffsetWithheldOnes` is expected to fail. It shows the missing records, not a stale read.

**Test.** `catchup.TestLyingDonorCannotHideTheRecordsOfOthers`.
