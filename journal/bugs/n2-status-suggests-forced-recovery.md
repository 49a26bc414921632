# `status` suggests a forced recovery while intact disks are off

**Found by** a model tester, on the status page. Three sites were killed, and one restarted. The next command was `force-recovery`, although starting the others heals it.

**Cause.** `LacksDisks` means that too few disks answer. `status` took it to mean that they are lost.

**Fix.** That problem appears only if no group is absent. Otherwise the action is to start the sites.

**Test.** The scenario "recovery while intact sites are off" of `status.TestSummaryNamesTheStateAndTheNextCommand`.
