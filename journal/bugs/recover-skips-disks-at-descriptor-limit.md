# `recover` answered "not found" at its descriptor limit

**Found by** a model tester, at 9494dd22.

**Symptom.** With a limit of 20 descriptors it skipped 54 of 60 intact disks, and exited with 9 for live secrets.

**Cause.** Every error of an open counted as a fault of that disk.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` fail the command, with advice. "No version" also exits with 1 if any directory with data was skipped. Opening segments on demand was not built: each directory needs a descriptor for its lock anyway, and Go raises the soft limit to the hard one.

**Test.** `integration.TestRecoverFailsAtItsDescriptorLimit` and `cli.TestRecoverCommand`.
