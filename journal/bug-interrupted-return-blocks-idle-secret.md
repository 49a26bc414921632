# An interrupted background ballot blocks reads while two sites are down (open)

**Found** by a model tester. Two sites failed with their gateways while stripes returned from a handoff, and 1 to 3 of 2,000 idle secrets were refused until a third site came back.

**Cause.** Ending a handoff is a ballot, as are renewals, announcements and moves. Its promises outlive a dead proposer. A reader in two groups cannot exclude that the other two have accepted a new value under that ballot, so `isReturnable` needs a write quorum. So does any ballot that could resolve the promise.

**Rejected.** Readers cannot just ignore such promises: `DecideBatch` adds users' commands after the prepare, so the read could be stale.

**Design, not built or model-checked.**

1. A prepare declares itself *value-preserving*, and acceptors store that with the promise. `Merge` and the pinned promise must keep the distinction, which needs a new record format.
2. Such a ballot takes no user command. It may also adopt an unfinished put, which changes the value; it must then restart as an ordinary ballot. The prepare therefore names the version and deletion state, and acceptors refuse an accept with any other. An acceptor that missed the prepare must enforce that too, so the declaration must be part of the ballot.
3. A read reply has a second floor, which omits the promises that name the reported version.
4. A refresh, move or handoff end may then be chosen unseen. The reader needs 8 shares of one write, so it must be shown that the surviving groups erase nothing before they learn of it. An expiry changes metadata, and stays ordinary.

**Test**, expected to fail: `register.TestInterruptedBackgroundBallotBlocksReadFromTwoSites`.
