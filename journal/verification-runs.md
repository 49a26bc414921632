# Long verification runs

The seeds, campaigns, ageing runs and power losses up to 55ce7038, including those that failed. [The manual](../docs/reference/verification.md) describes the methods.

At 7a76729, `go test -timeout 90m ./...` took 21 minutes without root on 2 shared AMD EPYC cores, with an empty build cache. At 7eff018, on 2 cores of an overloaded machine, `demo` passed, but the tests were stopped unfinished after an hour, and `TestAgeing` had failed with 98.5% of its operations answered instead of 99%.

## Simulation

These seeds passed before release 669c360:

|Seeds|Scenario|Scheduled faults|Lost disks|Repaired items|Refreshes|Maps; moved stripes|
|-|-|-|-|-|-|-|
|`200000:200400`|A fixed map|2,627|4,228|2,078|99||
|`1100000:1100200`|From 1,000,000: random moves|1,320|2,156|807|20|435; 76|
|`2000060:2000260`|From 2,000,000: a group is declared lost, after its destruction or while it still serves|1,302|1,594|920|32|491; 66|

At 63665b3, 5,000 further seeds passed: `300000:301200`, `910000:910300`, `1200000:1200600`, `2100000:2100600`, `100300000:100300700`, `101200000:101200300`, `200300000:200300900` and `201200000:201200400`. At 4c2f288, 240 new seeds of each of the 21 scenarios passed: the offsets `88000:88240` from its first seed. At da78571, the offsets `93000:93240` passed except for seed 1093001, which passes since its fix. With tickets and the nearest write quorum, the offsets `41000:41060`, `42000:42100`, `43000:43090` and `44000:44150` passed on four successive revisions.

The seeds from 900,000 to 999,999 also restore two sites from snapshots while a third is cut off. Adding 100,000,000 to a seed adds soft deletes, undeletes and expiry to its scenario. Adding 300,000,000 instead also retains versions, with reads, deletions and refreshes by version number, and 400,000,000 adds liars to that.

Code that the simulation runs reads clocks, starts tasks and waits only through `timing.Runtime`, and sends through `transport.Caller`. `TestSeedReplaysIdentically` checks that a seed replays. A seed takes about 0.5 s of CPU time.

The seeds from 600,000 to 799,999 have 3 regions of 2 sites and three times the fault period, in which regions and pairs of sites fail one after another, and surviving sites lose their disks. Below 700,000 the cluster has the survival goal `region`, as it has from 1,900,000 to 1,999,999, where key ranges also move.

From 500,000 to 600,000 in each million of seeds, clients and dealers also pause, and no worker runs during the faults.

## Fault campaign

Each run is `dev up`, the campaign, `dev down` and `audit --stopped`.

|Run|Faults, map changes and refreshes|Faults only, on 12 sites with `--netns`|
|-|-|-|
|Flags|`--seed 81 --rate 1000 --duration 22m`|`--seed 2 --rate 2000 --interval 7s --duration 30m`|
|vCPUs|32|32|
|Faults|226|332|
|Answered while their quorums existed|99.996%|99.983%|
|Linearizable histories|5,000 of 5,000|5,000 of 5,000|
|Claims that the audit proved|9 of 9|9 of 9|

The first run finished one rebuild, one drain and two growths.

These runs kept the message logs of destroyed disks. The local cluster now loses them, so its audits reconstruct their ends.

At ff32c64, `--seed 1 --rate 200 --keys 500 --refresh-rate 5 --duration 6m` ran on 5 sites with `--netns` and 32 shared cores, with every kind of fault and change enabled. It passed with 77 faults and the changes `grow`, `rebuild`, `drain`, `grow`, `lose`, `grow`: 71,230 of 71,239 operations with quorums were answered, and all 500 histories were linearizable. The audit ended in NOT PROVED. No claim was violated and `secrecy` was reconstructed, but 7 claims had a gap where members of one group lost their logs together. With `--seed 2 --duration 3m`, which ended before `lose`, it passed with 45 faults and all 35,705 answered. That audit had a gap in all 9 claims, `secrecy` included, because another site lost a log while one was replaced.

## Ageing

The run writes 2,000 secrets, and applies the campaign's load at 200 operations a second, with writes to only a tenth of them. Each group suffers 60 deaths and 2 rolling reboots. A death is a SIGKILL and the loss of the whole disk, logs included. Each replacement is a join, with the authority's key moved to `keys/ca.key.offline` and no operator's declaration to the audit. The schedule is fixed in advance and never waits for the cluster. Then each site loses a rack, which is not replaced until the checks end.

Only the faults are compressed in time. Failure detection, repair, renewal, shipping and the audit keep their defaults.

|For one group|600 nodes, 30 deaths a day|The run|
|-|-|-|
|Time between deaths|48 hours on average|12 to 18 s, so 60 stand for 120 days|
|Stripes to repair and renew, divided by that time|15 a second|107 a second|
|Time without the dead member|8%, if replacement takes 4 hours|50% or more, so deaths in 2 or 3 sites always overlap|
|Deaths beside a dead member|8%|12%|
|Rolling reboot|Waits for each node|A node every 7.5 s, down for 5 s, while other sites have deaths|

The run has no full stores, no delay between sites, no death of a gateway or collector, and no timer longer than itself. Sizing models a year at full size.

Beyond the conditions of a campaign, with 99.9% of the operations answered, the exit code is 0 only if:

- no stripe was ever beyond local repair, and after the loss of the racks every stripe is whole and has a spare;
- the collector reported no failure and never lagged by 5 minutes, and `sharevault audit` ends in PROVED;
- for each row below, sampled every 2 s, the mean of the last third is at most 1.15 times that of the middle third. Linear growth gives 1.67. A run of under 10 minutes omits this check.

Before release 669c360, with `--seed 3`, 50 nodes built without cgo took 18 minutes and 7 of 32 shared AMD EPYC cores:

|Result||
|-|-|
|Deaths; repaired onto spares before their replacement|300; 261|
|Operations answered|218,528 of 218,528|
|Linearizable histories|2,000 of 2,000|
|From the loss of the fifth rack until every stripe is whole and has a spare|21 s|
|Audit; longest lag of the collector|PROVED; 12 s|

|Mean MB, whole cluster|First third|Middle third|Last third|
|-|-|-|-|
|Stores|273|275|276|
|Logs on nodes|63|57|57|
|Collected logs|81|73|73|
|Audit state|27|26|27|
|Other files, without the processes' output|12|11|12|
|Anonymous memory of nodes|2,913|2,920|2,921|
|Of gateways|741|815|826|
|Of the collector|119|117|120|
|Of map servers|22.4|22.5|22.5|

At e105007, the same seed failed beside promise checks and tests, at load averages of up to about 150: 13 stripes were beyond local repair, and 99.6% of the operations were answered. Every secret read, every history was linearizable, and the audit was PROVED.

The fixed schedule needs about 7 free cores; on a starved machine, deaths outrun repair. `--closed-loop` delays each event until its group is whole. Use it to age a large cluster before a benchmark: the cluster stays up and healthy. `scripttest.TestAgeing` runs 24 deaths and one reboot that way.

## Promise check

At e105007, the seeds 41, 42 and 43 each passed all 30 checks.

At 0281f7e6, seed 1 passed the scenarios `site` (31 checks), `unattended` (17) and `region` under the goal `region` (14), once each.

## Power loss

Five virtual machines ran one site of 10 nodes each, with 20,000 secrets, 480 writes and 120 reads a second. A power loss killed the processes and dropped every unsynced write. One machine lost power and came back, with no failed request. Then all five lost power under load. After their restart the cluster was healthy in 7.2 s, unattended, and `bench --read-all --versions-file` found every secret at its last acknowledged version or a later one. With the store's fsync removed, the same test lost items and the cluster did not become healthy.

At 3ca00ba, a model tester ran 50 nodes on one machine on ext4 images, and on a FUSE file system that drops unsynced sectors and directory entries. Nodes, sites and the whole cluster lost power under load. The histories of 98,451 requests in five runs had no violation, and each run ended with 16 shares of every live secret. Two of the audits were not proved: one had a false violation, and one a gap after disk faults. With fsync ignored, 181 paths became unreadable. At 4f512e8, one run on FUSE with 49,745 requests had no violation, and its audit was PROVED.

## Seeds after the changes of failover, rollback and erasure

5,000 new seeds ran on e1dac030: 100 from each of 10 offsets in each of the five families, from 31,000 on. One [failed](bugs/two-workers-outbid-each-other.md), with a timeout and no wrong answer.

## Seeds after the changes of moves, delegates and abstention

No seed failed. Other work left the runs 1 to 5 seeds a second, so each was stopped before its planned 5,000.

|Code|Ranges, in each of the five families|Seeds|
|-|-|-|
|The code of 826f3fcb|690000, 1950000, 1980000 and 1990000, from offset 5,000|1,610|
|With 0ee9a3ad and 17c0fdc9|Those four, from offsets 7,000 and 8,000 (the latter in the first three families)|770|
|With 0ee9a3ad and 17c0fdc9|All 16 ranges, from offset 6,000|4,368|

## `scripts/test` on two cores

At 29be1446 it finished in 76 minutes, as root, on two cores that other work also used: 11 for the unit tests, 34 for the simulations and the clusters on virtual time, and 31 for those on real time. Only the README's count of known issues failed, which that commit had wrong.

## Campaign and ageing beside other work

Each ran once, on 30 cores at load averages of 270 to 490. That is the condition under which earlier runs failed.

|Run|Commit|Result|
|-|-|-|
|`dev campaign --duration 15m --rate 1000 --seed 4101`|06ac0273|Passed: 180 faults, 899,814 of 899,993 answered with quorums, 5,000 of 5,000 histories linearizable. One growth took 556 s, and ended only after the faults. 9,621 of 22,653 refreshes failed, which the campaign permits|
|`dev age --seed 4102`|Between 06ac0273 and 911f01db|Passed: 300 deaths, 216,453 of 216,453 answered, PROVED, 5 racks repaired in 12.2 s|

## A tester's record

At 06ac0273, a model tester recorded 164,951 operations of every kind, from the library, HTTP and the CLI, in 8 campaigns under both survival goals. They had outages of regions, one-way cuts, rollbacks, full disks and map changes. Its own checker and the earlier one found no violation, and all 29,788 requests after the faults were answered. They had no wrong clocks, liars or delay between sites.

## Last checks of the fixes since 9494dd22

|Check|Commit|Result|
|-|-|-|
|5,040 new seeds: 63 from offset 8,200 of each of the 16 ranges, in each family|f1e5ab33|None failed|
|The 168 testers' scripts, once each, on saturated cores|76892700|166 passed. `chain-restore-stops-at-unfinished-put` failed in its set-up, and its adapted copy passed. `frequent-epochs-stop-repair` repaired all but 8 shares of latest versions in time, but only 38% of the retained ones, where it requires half|
|`frequent-epochs-stop-repair`, 3 times on 10 cores of its own|549c98a8|Passed narrowly, with 51, 53 and 55% of the retained versions|
|The 63 other scripts that the issues name, twice each|549c98a8|124 of 126 runs passed. The set-ups of `address-change-omits-host-keys` and `collector-runbook-starts-empty-collector` failed at the same time. By inference, they had drawn the same of their 45 subnets: one lacked the node that it had just killed, and the other had all but one unreachable. 22 repeats of the first passed|
|The README's commands and `scripts/test`, from a fresh clone, without root, on 2 cores|06ac0273|All passed. The tests took 91 minutes, beside other work on the machine|
|[Upgrades](upgrade-check.md) from 4434d3a and 9494dd22, with 2 dead nodes and 96 interrupted puts|06ac0273|Both passed|
