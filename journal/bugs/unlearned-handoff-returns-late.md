# A handoff that its owner never learned returned late

**Found by** the simulation, in seed 100301084, which drops all commit notices. It was not seen on real processes.

**Cause.** The owner of a handoff is a spare, and has no item that makes it ask. Each home learned the ballot of its own fence, from a reply without a certificate. No two were witnesses of one ballot, so the owner merged none, and the stripe waited for the rescan after 30 minutes.

**Fix.** A member whose commit has found an abandoned item keeps asking the voters for that key for 30 s. The homes thereby reach the last ballot, and the owner merges it from them.

**Rejected.** Treating an unconfirmed commit as a promise makes the owner fence too. Each fence adds a ballot that one member knows, so that need not end while notices are lost.

**Cost.** Up to 4 more queries for each such key and member.

**Test.** `sim.TestHandoffReturnsAlthoughEachHolderLearnedAnotherBallot`. One of its four phases failed without the fix.

**A masked mutation.** With those queries, the search over seeds did not catch "compare no handoff" within 2 minutes. A directed test now catches it.
