# `status` overstates the read tolerance while sites are suspended

**Found by** a model tester. `status` said that reads tolerate 2 sites. After that loss, 9 or 10 of 150 were refused.

**Cause.** The tolerance counted shares, on the premise that 8 share positions are a read quorum. Suspended groups, and targets of a move that have not inherited, are none.

**Fix.** `status` removes each set of up to 2 sites from a `suspension.Census`, and tests every key range. Nodes report their inherited version, so a joining group no longer counts for reads or writes. Writes tolerate 2 sites only with a worker, an applied goal and no move.

**Test.** `status.TestClaimsAndPromptsMatchTheQuorumsOfTheRegister`.
