# A write is acknowledged after its commit

**Problem.** Five bugs had one root. A read returned a value that 2 groups had accepted. So a reader in the other 2 groups had to refuse at any promise, and a rollback or a liar could revert what the first reader had seen.

**The limit.** Two disjoint halves must each return an acknowledged write. `model/two_sites.pml` shows that every linearizable protocol then has a step at which one half refuses. With two round trips that step is the first, because the second alone must make the write readable in either half. The first also carries the items and lasts until the client notices an outage. Any narrowing therefore costs a third round trip.

|Option|Result|
|-|-|
|Declare a prepare as value-preserving|Fixes only background ballots. It needs a record format, and a restart of any such ballot that adopts a put. Not built|
|Send the prepare after the stores|Three round trips. It shortens the window for puts, and fixes neither deletes, pinned promises nor the two wrong answers. Not built|
|Return only values on 3 groups, and acknowledge as before|An acknowledged write whose commit is lost is refused by 8 survivors. Not built|
|The same, and acknowledge after the commit|**Chosen.** Reads ignore all promises|

**What the choice needed.**

- *Retraction.* The blocking step is now the accept, which a writer that survives the outage could not withdraw: that would have been worse than before. It now declares that it sends no commit. An acceptor honours that only if nobody else has counted its vote, and a reader takes votes only after a write quorum has answered it. The state is in memory, since losing it only causes a refusal. No stored format changed.
- *Value-preserving accepts.* The acceptor compares its accepted and committed states, so no proposer's declaration is trusted. A delete and an undelete also end at the same value, so it counts the applied commands between them.
- *A strict quorum for the accept.* Promises no longer inform a reader, so they no longer count toward one.

**A mistake.** The first version let a node's vote query count a retracted vote and commit it. Reading `docs/reference/repair.md` showed that, and so did seed 510034 under the new check of read floors. A vote query now takes the vote as a reader does (`replica.TestVoteIsEitherReportedOrRetracted`).

**Rejected.** After a timeout, a reader could believe one report of a commit if a read quorum has the accept. That helps 8 survivors of which only one received the commit, but lets one liar make a read return a value that a later read reverts.

**Cost.**

- Each ballot has a third round trip, to the third-nearest site, with up to 40 calls and syncs. A delegate decides a third fewer batches a second.
- A read that finds an accept without a commit waits for the commit. If the writer has died, it takes votes after two polls: about 0.4 s in virtual time with round trips of 12 to 78 ms, where it took 60 ms.
- Without a write quorum, a dead writer's accept blocks its path. A write-back to two groups answered that read before.
- With one site silent and 3 late homes in another, a write waits 1 s for a strict quorum.
- The write floor that `bench` and `docs/reference/placement.md` report still counts two round trips.
