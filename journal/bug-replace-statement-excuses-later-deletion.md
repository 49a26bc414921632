# The statement of `node replace` excuses a later deletion

**Found by** a model tester: script `replace-statement-excuses-later-deletion`. Without collectors, deleting a replaced node's whole log left the audit proved.

**Cause.** The command searched no directory, so its statement named no end.

**Fix.** Without collectors it names the segments in the cluster directory, as `audit declare` does, or those in `--logs`. A statement for collectors, as in local clusters, names none by default: a local tail may never be shipped, and a collector evaluates what it has within seconds. If shipping fails, a local statement with ends replaces the queued one.

**Failed attempt.** Naming ends only if no collector is configured left the script failing: `init` configures two by default.

**Cost.** Named segments must be archived before their disk is reused. A collector that is down during the command learns of the loss only from the replacement's log.

**Open.** Without a saved state, the deletion of a segment that the signer could not see leaves the same files as its loss: `TestStatementWithoutEndsExcusesALaterDeletion`. Refusing statements without ends would leave a destroyed disk unexplained forever.

**Tests.** `TestReplacementStatementExcusesNoLaterDeletion`.

`TestReplacementStatementExcusesNoLaterDeletion` failed once in `.ci/run`. Its fixture writes 40 logs in turn, which took 15 s on a busy disk, so the first logs ended long before the last began. An inserted delay reproduces that gap. The test now runs under virtual time, with the same assertions.
