# The runbook started a new collector before its data was copied

**Found by** a model tester, at 9494dd22.

**Symptom.** The copy overwrote an open database, and the audit failed for intact logs.

**Cause.** `install-host` starts every unit, and the runbook assumed that it does not.

**Fix.** The copy precedes the installation.

**Test.** None in the project: only the order of a runbook changed. The tester's script follows the new order on real processes.
