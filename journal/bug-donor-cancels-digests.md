# A donor's cancelling digests hide records

**Found.** A model reviewer found it by reading the code; see [the reviews](not-shipped/lying-nodes.md). The test shows a node that lacks a record after a pull from an honest donor.

**Cause.** A digest was the XOR of public 64-bit hashes, so any 65 records have a subset that cancels. A first donor withholds such commits, or invents such promises. Later donors then see no difference.

**Open.** Expected to fail: `catchup.TestLyingDonorCannotHideTheRecordsOfOthers`.
