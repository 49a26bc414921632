# Testers' scripts

Model testers wrote these scripts. Neither the build nor the tests use them, and their READMEs describe the commit on which each bug showed. `../bugs/NAME.md` has its present state.

|Path|Content|
|-|-|
|`finds/`|The scripts of open bugs, and of those found since 9494dd22. Commit 4434d3a has those of earlier fixes|
|`adapted/`|Earlier scripts and the history checker, adapted to [changed interfaces](../bug-script-runs.md#adapted-copies); and two scripts for disk faults|
|`adapted/status-501.patch`|Makes the scripts and checkers that test for HTTP status 424 test for 501. Apply it with `patch -p1` to a copy of the directory that holds `bugs/` and `harnesses/`|
|`versions-timing/`|Times the operations on [retained versions](../rollback.md) through each interface|
|`upgrade/`|[Upgrades](../upgrade-check.md) a deployed cluster of an earlier release by the changelog, with a dead node and interrupted puts, and checks it|
|`machine-time/`|Samples a machine's CPU, disk and network counters, and attributes the slowest reads and the CPU time of a local cluster, for [the full-size table](../where-the-time-goes.md)|
|`full-size/`|Runs the steps of [the full-size run](../where-the-time-goes.md) on each of many machines, and prints its figures. `rehearse.sh` shows their order|
|`read-model/`|The [model of read latency](../reserve-shares.md). Copy it into `internal/redundancy/degraded`, and run `TestTail` with, for example, `CASES="local local,stall echo,congested,keeptail"`|
|`harnesses/`|Loads, checkers, disk faults, and `run_scenario.sh`, to which most `run.sh` link|
|`move-reads.pml`|The Spin model of a [rejected design](../bugs/region-outage-during-move-stops-reads.md)|
|`move-packages`|Moved the packages to [their present layout](../source-layout.md), and converts the paths of an older patch|

Run `SOURCE_DIRECTORY=$PWD journal/_scripts/finds/NAME/run.sh BINARY` from the project's root. Exit code 0 means right behaviour, 1 the bug, and 2 a failed set-up. `CONTROL=1` omits the trigger of a find. Some scripts need root, and some need the program of the release that their README names in `RELEASED_BINARY`.

Each shared harness file exists once, and the other directories link to it. Copy a directory with `cp -rL`.
