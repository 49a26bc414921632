# A restored cluster directory gave gateways a bundle that could not start

**Found by** a model tester, at 9494dd22.

**Symptom.** The gateway exited, because its monitoring token was absent.

**Cause.** The documented key backup omitted that token, and the configurations.

**Fix.** The runbook's command includes both. The record of used `--id` values is still not in it.

**Test.** None in the project: only a runbook changed. The tester's script runs the command from the runbook.
