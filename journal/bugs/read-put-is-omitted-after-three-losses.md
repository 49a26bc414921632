# A put that was read was omitted after three sites lost it

**Fixed. Found by** reading, and confirmed by tests on the real records. Three groups accept a put, a read returns it, and its client dies before the acknowledgement. Two of those groups lose their votes together, by snapshots or with their region, and a third site loses its stripe. The next ballot omitted the put, and a later read returned the previous version. That is a stale read. The put has fewer than 8 shares by then, so the right answer is a refusal.

**Cause.** A ballot skipped the promises of an unrecoverable write if they were copies, or if the other promises seemed to show that it was never chosen. Both assume that at most one group has lost its vote. [That design](recovery-spreads-proposal-without-items.md) accepted the bound, and the known issues listed only its case of a lost region, as "Other".

**Fix.** A ballot skips a proposal only for a lower one that gives each read the same result, which in practice means a refresh. It still omits any lost write that a promise quorum does not hold at all. Only the proposer has changed.

|Option|Result|
|-|-|
|Skip no copy if the map has removed two primary groups of the put|Built, in 3c864b86. It covers a lost region, but not snapshots, which a node cannot tell from a restart|
|Count the copies of a put as votes, but still skip a vote that no quorum can have chosen|Tried. It heals two lost puts in different sites. A random history with simultaneous rollbacks refuted it at seed 252: a voter of a chosen put reported no possible vote for it|
|Set no mark in a recovery that finds fewer than 3 current groups|Would heal after restarts of one site at a time. It changes what an acceptor reports. Not built|
|**Skip only what changes no read**|It relies on no mark for a right answer|

**Cost.** It reopens [a blocked path](displaced-put-without-items-blocks-path.md). If one site accepts a put whose items the other three have lost, and a second site copies it or holds another such put, the path needs a put or a destroy. Its reads refuse once three sites hold such a put.

**Tests.** The three in `internal/core/register/lost_voters_test.go`, each of which fails without a fix, and `SKIP_COPY_OF_PUT` in `model/late_write.pml`. The stale read was not reproduced on processes. Seven tests that expected a put to be skipped now expect that of a refresh, or the refusal and its remedy.

The older entries name those tests as they were: `TestBallotOmitsTwoPutsWithoutItems`, `TestBallotOmitsThreePutsWithoutItems`, `TestThreePutsWithoutItemsBlockTheirPath` and `TestLaterBallotOmitsACopiedWriteOnlyIfItIsUnrecoverable` have been renamed.
