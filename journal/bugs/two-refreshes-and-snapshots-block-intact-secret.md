# After three groups return to snapshots, a refreshed secret stays unreadable (open)

**Found by** a model tester, on real processes.

**Symptom.** Three sites returned to snapshots from before two refreshes, and the operator ran `force-recovery --accept-data-loss`. Nobody had put since. All 20 secrets stayed unreadable, although 12 shares of each were on the disks, and `recover --write-id` returned them. One refresh and a later ballot showed it once too.

**Cause.** The fourth group's record wins, and names a write with 4 shares. A ballot can only return to the direct source of an unproven refresh. The restored groups' own records, which name the complete write, are overwritten.

**Options,** by reasoning; none was built.

|Option|Assessment|
|-|-|
|Return to the write of the original put, which the record names|It passes the script, and would help almost no real secret. At 30 deaths a day, a secret is refreshed every few days, so a snapshot has a later write|
|Keep every source for some time|Each record grows with each refresh, and a snapshot can be older than any bound|
|Let a recovery keep the restored groups' records as sources|States are signed, so only a ballot can add one, and each node would need a second record for each path until then|
|Let holders list the writes of a key|An item does not carry its version, so a ballot could give a version the value of another|

**State.** Not fixed. The consent now names this risk, and the runbook keeps the snapshots for `recover`. The expected-to-fail test is `integration.TestTwoRefreshesSinceTheSnapshotsOfThreeGroupsBlockAnIntactSecret`.
