# Upgrades from the released commits, and a fresh clone

The tests open old formats one at a time, but nobody had followed the changelog on a deployed cluster, and several of its steps had never run in their order. A model did so with [`check_upgrade.py`](_scripts/upgrade/check_upgrade.py).

## Method

The earlier release deploys 50 nodes in 5 sites, 2 gateways, 3 map servers, a monitor and, from 669c360, 2 collectors. Each host is a `DESTDIR` of that release's `install-host`; systemd is not involved. The cluster gets 1,001 secrets of 1 B to 64 KiB, 103 overwrites, 31 deletes (10 of them destroyed, where the release can), three tokens of which one is revoked, an issued client, a replaced node and a backup.

After the steps of the changelog, the script requires:

- each secret's value and version through an old token, the listing, the tokens' rights, and an undelete of old deletes;
- a retained version and a `rollback` of old secrets, and an AppRole login;
- repair after two wiped racks, one replaced by an operator and one by a join, and then every read while two other sites are down;
- a refresh of everything, and the proof of both collectors after the restart, the repair and the refresh;
- the old backup in a new cluster, and the `dev down`, `dev up` upgrade of a local cluster, each with a wiped rack and an audit.

## Results

The new release is ffb68770. Each cluster had 2 shared vCPUs.

|From|Live secrets read after the upgrade, and restored|Items rebuilt|Audit|Result|
|-|-|-|-|-|
|1dced01|970|1,125|Proved|Pass|
|669c360|970|1,134|Proved|Pass|
|4434d3a|970|1,127|Proved|Pass|

No product bug showed. One gap in the text did: from 1dced01, the new collectors report a gap in every claim until `log ship` has run, which the merged steps did not place before the wait for their proof. The changelog now orders the steps of older releases. Steps 4, 6 and 7 also ran offline on an inventory of 4434d3a with similar rack names, port 443 and `item_format = "shamir"`.

669c360 and 4434d3a refuse an upgraded data directory by its format. 1dced01 already refuses the new configuration file, so that run says nothing about its data.

Not run: a cluster without a gateway that has all rights, an upgrade with dead nodes or unfinished writes, archived message logs, the alert rules, and step 12.

## With a dead node and unfinished writes

The script now also kills a node before the cluster stops, and leaves it down until the upgraded cluster is healthy and proved. It kills both gateways while 32 paths are being put. Each of those must then have its last acknowledged put or the interrupted one, in every later read too. From 4434d3a it also revokes the replaced keys, as step 13 says.

The new release is f24f5121. Each cluster had 2 shared vCPUs, and its files in memory.

|From|Live secrets read after the upgrade|Interrupted puts that took effect|Items rebuilt|Audit|Result|
|-|-|-|-|-|-|
|9494dd22|970|19 of 32|2,037|Proved|Pass, in 545 s|
|4434d3a|970|16 of 32|2,849|Proved|Every check passed. The caller's timeout of 800 s then ended the last `dev down`, so the script printed no `PASS`|

The script does not show which of those puts were still unfinished at the stop. Not run: these faults from 1dced01 and 669c360, and steps 9 and 10 of the new release.

## Failed runs

|Runs|Cause|
|-|-|
|3|The script called `rollback` with wrong flags|
|1|It asked for the survival goal `region`, which 5 sites in 3 regions cannot have. The refusal is right, and the step was removed|
|2|Before the upgrade, 4434d3a refused a delete and 669c360 a put, while a second cluster shared the 2 vCPUs|
|1|An emulated network of another cluster had reserved the script's addresses. It now uses 127.0.0.0/12, which those avoid|

## A fresh clone

As the user `nobody`, with empty caches, on 2 vCPUs of a busy machine, at 5947f27c:

|Command|Time|Result|
|-|-|-|
|`go run ./cmd/sharevault demo`|205 s, with downloads and the build|Pass|
|`scripts/test`: unit tests|668 s|Pass|
|Simulations, and clusters on virtual time|2,138 s|Pass|
|Clusters on real time|Stopped after 790 s|The CLI scripts and `devcluster` passed. `integration` had reached the 81st of its 262 tests without a failure|

`vault` was not on that user's path. `scripts/check-release` and `scripts/check-library` passed as root at ffb68770.

## Second reading of changed tests

|Test|Finding|Change|
|-|-|-|
|`rebalance.txtar`|As strict: it keeps the former message and adds one|None|
|`TestThrottleTakesTheCapacityThatClientsLeave`|Quartiles left half of the samples unbounded. In 150 runs the loads were 160 to 232, 23 to 64 and 5 to 8, so the former single sample was wrong in all three steps|Every sample has bounds too|
|The item count of `bench-repair`|Its tolerance for late items could hide as many missing ones|It rewrites the secrets that may have late items, and requires the exact count. With a node that was paused repeatedly, 17 and 22 secrets were rewritten, and the count was exact|
|`checkSeeds`|It checks the same seeds and more. But a pinned regression seed could lose its event, and a later seed would supply it|Pinned seeds use `checkFixedSeed`|
|`TestPlanTerm`|As strict: the successor of an announcement has its own test|A case for the arming phase. Both fail without the guard|
