# A lost refresh replaced a retained version

**Fixed. Found by** a model tester, from its author's suspicion. Two sites accept the refresh of a replaced version, and its dealer dies. Three sites then lose the new items. The version was readable until the next ballot, which committed the refresh.

The fix found two more ways to that loss. A put over [a lost refresh of the latest version](lost-refresh-blocks-readable-secret.md), which was the documented remedy, retained the refresh in place of the readable write. And a learner checked a retained refresh only if its own query had named it.

**Cause.** A ballot checked an adopted write only if it was the latest of the new state.

**Fix.** Neither a ballot nor a learner commits a refresh of any version without 8 shares, unless two members of a group have committed it. A ballot omits it if a promise quorum lacks it, and otherwise fails. No message, format, quorum or acceptor rule has changed.

The first analysis held that a promise names only the latest committed write, so that a proposer cannot tell an unfinished refresh from a committed one that was lost later. That is true only of a voter that has accepted two proposals since its last commit. The others send the whole state, and an ordinary read of the metadata covers the rest.

|Option|Assessment|
|-|-|
|Check each retained write|A lost old version would block its path, and each ballot would take another round trip|
|Trust a promise that omits the committed state|Keeps the loss after two interrupted ballots: `OMITTED_STATE_IS_COMMIT` in the model|
|Count such a promise as no commit, without the read|A committed refresh that is lost later would block the path for good: `SKIP_QUERY`|
|Ask by a vote query|Only nodes may send one|
|Propose the previous write again|Would heal by itself. But nodes erase on the premise that no later state names an obsolete item, and the locations of that write may be outdated. Not built|
|**Check the unwitnessed refreshes, and read the committed states after a failed check**||

**Cost.** The path refuses writes until that version is destroyed, is evicted or expires. The error names the version, which stays readable meanwhile. For the latest version the remedy now takes a destroy before the put. A client that may not read the path leaves the decision to a delegate, and its error names no cause. So does a ballot whose promises hold only copies of a state that also has an unfinished put: a read may have returned that put, so the copies are not skipped.

A model tester found that two lost writes in one unfinished state, such as a put above the refresh, defeat each single remedy. A put healed that case before, by losing the old version. One destroy of both versions ends it, and their values must then come from the disks.

**Tests.** `internal/core/register/lost_refresh_test.go`, `sim.TestLostRefreshKeepsItsVersionUntilADestroy` with two mutations, and `model/lost_refresh.pml`. The scripted acceptors of the register's tests reported no committed state in the reply to a store, unlike a node; they now do.

**On processes.** The script of the other entry lost a refresh of the latest version in a cluster of 40 nodes. Version 1 stayed readable, and `destroy`, `put --cas 1` and `status` then succeeded. In the first run the puts ended as indeterminate without the cause, because only a writer's own ballot reported it, and that had presumably been rejected for another promise. The writer's own delegate now reports it too.
