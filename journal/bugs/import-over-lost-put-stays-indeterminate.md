# An import over a lost put stayed indeterminate

**Fixed. Found by** a model tester, beside `chain-restore-stops-at-unfinished-put`: `import --overwrite` left 1 to 3 of about 30 blocked paths unreadable, with exit code 5.

**Cause** (by reading, and shown on the real records). The interrupted import had written by check-and-set, so the lost put raised `CheckedVersion`. Most new puts ran their own ballot, and replaced it. One that met another proposer went to a delegate, with a `VersionLimit` from the committed version. The lost put superseded that command, so the state still ended in the lost put, and the ballot aborted. The writer was never told to submit it again.

A second model tester found the same for 52 to 58 of 240 unconditional puts, which a check-and-set supersedes likewise.

**Fix.** [The ballot commits the lost put](../lost-writes.md), and answers.

**Tests.** `register.TestCommandThatALostCheckAndSetSupersedesIsAnswered` fails at 9494dd22. The script needed a change, because `history` of such a path now answers: `_scripts/adapted/chain-restore-stops-at-unfinished-put` finds the paths by `get`, and requires all to be restored, not half. It restored 49 of 49 in each of 3 runs. In one run of the second tester's script, none of 240 puts failed.
