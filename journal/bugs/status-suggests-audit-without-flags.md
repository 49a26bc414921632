# `status` suggested an `audit` that fails in a deployment

**Found by** a model tester, by reading.

**Cause.** The plain command reads the directory of a local cluster. A collector's host has the logs, the map and the authority elsewhere.

**Fix.** For a collector on another host, the command runs there with those three flags, also for an accusation. Like the other suggestions, it assumes the layout of `install-host`, and the default `state_directory`.

**Test.** `status.TestAuditCommandRunsOnTheHostOfTheCollector`. The command was not run over SSH.
