# What an imported record does to a path

## Problem

Model testers showed six ways in which an import revived, omitted or deleted a secret. "Never revive what was destroyed" was written three times, under different flags, and deletions had no such test. Each copy compared version numbers, which restart after a wipe.

## The rule

`decision.selectStep` maps the record, one read of the path, the flags and this run's earlier writes to the next step. `secretWrite` performs it under the revision of that read, and reads again. `observedState.judgeVersion` is the only comparison with a destruction, whether the cluster or a later backup shows it.

## Which destruction concerns a record

|Option|Result|
|-|-|
|Only those of later backups|Restores all 5 secrets of the tester's case. But version 3 is restored as version 1, that copy is destroyed, and the next restore revives it|
|Only those of the same incarnation|The same gap, and it widens to every successor cluster|
|Any destruction in another incarnation|Safe, but a standby that has once destroyed a version refuses that path forever|
|A digest of each destroyed value in the register|Exact, but voters could confirm a guessed secret|
|Always keep the numbers in a restore|Changes the default, and fails on a path with a higher number|
|**In another numbering, any destruction since the record's put**|Chosen. It needs the nodes' times of the last put and the last destroy|

The last option refuses some intact versions, so its result is a conflict with exit code 3. A certain destruction in a later backup keeps exit code 0: the destroy was the consent.

The incarnation alone does not identify a numbering. It is 0 for every path of an earlier release, it survives a return to snapshots that reuses numbers, and it differs after `--keep-versions`, which keeps them. So a retained version with the record's number decides by its creation time, as an identifier only, and a latest version below the record's proves another numbering.

What remains: after a return to snapshots, or between two clusters whose paths both predate incarnations, a destroyed copy goes unnoticed if the path has since passed the record's number and no longer retains that version. A destroy that a wipe has erased before any backup is unknown. A line of `get --json` counts as exported, but other files and Vault do not: nothing says that they hold a copy, so `--restore-deleted` still writes them over an erased path.

## Settings

The first plan marked purges in the backup. It was unnecessary: a destroy keeps the settings, so old settings are withheld only if a state with a destruction also has other settings.

## Vault's versions

Raising a path's `max_versions` to fit its versions would avoid a refusal, but would override a limit that an operator has set so that an overwrite erases a value. The import refuses before the first put instead.

Two limits stay. An OpenBao page of only filtered keys looks like the end of its directory, if the policy also caps the page. And a reader can see an earlier version during `--keep-versions`, because the register has no put of several versions.

## The model

`TestRestoresFollowTheModel` predicts each restore from the operations alone. Its histories have puts, deletes, destroys, purges, settings, wipes with a restore, both formats, forked chains, interrupted exports and one wrong clock for each export. It interrupts each import before and after its writes. A path without a destruction must match exactly. Any other must match or be named, and never return a destroyed value.
