# The runbook for a new address omitted the keys of the host

**Found by** a model tester, at 9494dd22.

**Symptom.** A joined node was moved with its disk, and could not start.

**Cause.** Its keys existed only on the old host, and nothing checked for them.

**Fix.** The runbook copies them, and `install-host` refuses a unit whose keys neither the bundle nor the host has.

**Test.** `provision.TestInstallationRefusesAUnitWithoutItsKeys`.
