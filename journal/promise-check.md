# Independent check of the promises

Five models that wrote none of the system checked it in turn. The first three listed the promises from the
brief, the README and `docs/` only. The lists, and each pass or fail label, are model-labelled.

The first two used a Python program outside the repository, which is lost; their findings are
[below](#the-two-earlier-checks). The third wrote [`promisecheck/`](../promisecheck), so that anyone can
repeat the check, and opened no file of `internal/`.

## What is promised

The name is that of the line in the program's report.

|Promise|Source|Name|Evidence|
|-|-|-|-|
|A read returns the latest acknowledged version or refuses; puts, check-and-sets and deletes are linearizable|Brief, guarantees|`linearizable`|Porcupine on each path, with versions, also those that a conflict or a deletion names|
|No mix of versions, also when a secret is rewritten during its repair|Brief|`values`|Every byte of every read|
|A write applies at most once; a refused or conflicting one never|Guarantees|`at-most-once`|Unique values against versions|
|Old or empty disks lose no write and bring back no deleted secret|Guarantees|`no-loss`|Every path, read after the last fault|
|A put is acknowledged only with 16 shares stored|Brief|`durable`|After SIGKILL of all nodes in a burst of puts, 6 pairs of sites recover each put to a write-once path. No put succeeds with 3 sites|
|The shares are on distinct nodes, and any 8 return the secret|Brief, recovery|`any-8`|`recover` on each node, each pair of sites, and 25 random sets of 8 and of 7 holders|
|A listing reflects each acknowledged write|Listing|`listing`|Each entry and omission against the writes that could be the latest|
|A minority never answers|Guarantees|`minority`|The gateway and the CLI of an isolated site|
|No request fails in a rack loss; puts continue with one site down, reads with two; maintenance refuses nothing|README, guarantees, runbooks|`rack-loss`, `one-site-down`, `two-sites-down`, `maintenance`|100% of the requests of 11 windows|
|A cluster restarts unattended, also with one site down; `rebuild` restores a site|Guarantees|`convergence`|`status` and exit codes|
|Repair stays in the site, with 3 helpers|Brief|`local-repair`|`status`, audit|
|Repair never uses a superseded epoch|Brief|`epochs`|6 members neither serve nor rebuild; audit|
|A merged group has one key before repair resumes|Brief|`merge`|One new fingerprint for each epoch, over 3 merges in mid-repair; audit|
|No node, group or site can determine a secret, and the logs prove it|Brief, audit|`secrecy`|The audit's claims and ranks, over at least the acknowledged puts. It fails without one segment. No site recovers anything, and no node has 2 shares|
|A refresh changes only the shares|Refresh|`refresh`|Write IDs on the disks, and creation times|
|Files hold no plaintext|Guarantees, access control|`plaintext`|A search of data and logs|
|Rights and revocation; backups; statuses, exit codes and limits|Their pages|`tokens`, `certificates`, `backup`, `interface`|Probes, and every result of the load|

Promised but not observed; the report prints this list too:

- fsync and power loss, and the 12 pieces at the time of the acknowledgement;
- wrong shares, forged values, lying nodes and modified clients;
- full disks, clock jumps, one-way partitions, and a rollback of two sites;
- the repair budget, delay or loss on a link, erasure within an hour, certificate expiry and key rotation;
- fencing of a replaced machine, and draining or removing a group;
- the Go library, Vault's clients, `PATCH`, metadata deletion, paged listings, monitoring, upgrades, and every figure.

`audit`, `status` and `recover` are the product's own programs, so the order of epochs, keys and repairs rests
on its logs. `dev partition` isolates one target, so a group splits into one large side and single nodes.
The second check covered some tasks that this one omits: fencing, site drain, `--lost-site`, and HTTP 429.

## Design

- **Recording and checking are separate.** Each check is a pure function of the record. Its unit test starts
  from one correct record, and requires the rejection of 61 doctored ones. No check passes on an empty record.
- **Availability has no grace period.** The first check began its windows up to 2.5 s after a fault. Now the
  windows of one group's faults include the fault itself, and those of a site begin when the command has returned
  or, for isolation, when `status` shows it. A fault lasts until every request of its window has ended, so a
  slow refusal cannot fall outside it. Exempt are only CLI writes with a deliberately short timeout, and with two
  sites down everything but reads of write-once paths, because an interrupted writer may block a path.
- **Waits are for conditions.** Fixed time budgets expired in four runs of the second check. Each wait now has 5 minutes.
  A request that fails under a CPU pressure above 50% is labelled `STARVED`, and still fails the run.
- **The search stays small.** A site has at most 3 operations in flight on one path, and draws another path
  beyond that. An indeterminate put whose value was read counts as a success with that version; any other may only
  create a version that no known write has.
- **A repair must last long enough to be interrupted.** At the default budget, the 1,100 items of a rack were
  rebuilt between two manual calls of `status`. One site therefore has a budget of 0.7 MB/s.

## Runs

These are all the runs. Other work shared the cores, and the load average at their ends was 37 to 117. The rate is 200 operations a
second, with 18 cores and the cluster in memory, unless stated.

|Commit|Seed|Seconds|Operations|Indeterminate|Answered in the windows|CPU pressure|Result|
|-|-|-|-|-|-|-|-|
|e9de97f|1|298|55,432|22|26,170 of 26,170|6 to 62%|Pass, 22 checks|
|49fdd44|1|282|58,091|44|29,037 of 29,037|33 to 82%|Pass, 23 checks|
|e0899e7; 12 cores, disk|2|130|27,498|48|16,345 of 16,345|10 to 55%|**Aborted** at the first `recover`|
|8c7af23; 12 cores, disk|2|323|61,023|55|28,393 of 28,393|41 to 83%|Pass|
|599ba28; 600 a second|3|539|256,737|165|126,966 of 126,966|67 to 90%|Pass|
|fe50fdc|4|271|55,194|54|26,852 of 26,852|14 to 69%|Pass|
|ba17a04|1|292|58,180|59|26,809 of 26,809|47 to 84%|Pass|

The aborted run met an intended change: since dc44aca, `recover` needs `--writer-keys`, which the program now
passes. Its other changes between runs: the burst of puts, the corrupt disk and the certificate probes were added
after the first, and recoveries and the listing check were made faster. No limit changed. One more run was
interrupted on purpose after 25 s, and left no process. The time on idle cores is not measured.

**Control.** A copy of the program rolled all 5 sites back by about 8 s, which is beyond the documented bound. The
checks found 427 histories that were not linearizable, 335 wrong final reads and 3,298 wrong listing entries.

## Check of the second release

A fourth model, which wrote none of the changes since 1dced01, added 7 promises. It read the system's source,
because it also reviewed changed tests. The default rate rose to 230, so that the former paths keep their load.

|Promise|Name|Evidence|
|-|-|-|
|A deleted secret is kept until it is restored or expires|`soft-delete`|200 secrets are deleted before the first fault, restored after the last, and must then be on 16 nodes. Undelete, destroy and the `destroyed` flag are in the Porcupine model. One secret expires after 60 s|
|A degraded read supplies the share of a dead home, and stores nothing|`degraded-reads`|Two sites are down; in a third, whose repair is delayed, one home is killed and one paused|
|Slow machines cost only time|`slow-nodes`|CPU, pause and disk limits on one node of each group, then pauses of a whole site|
|Spares are renewed|`spares`|4 members of one group are wiped in turn; the margin must return to 1 each time|
|Logs are shipped, audited and pruned|`collector`|An outage of the collector under load; `status`; the segments left on each node|
|Only a lost disk leaves a gap|`lost-logs`|Each gap names a destroyed disk, starts at most 10 s before its loss and ends with it|
|No honest node is accused|`accusations`|Every status sample|

**The audit's checks had been loosened** when wipes began to lose logs. `reconstructed` after a wipe, and a gap
after two members of one group lose their disks, are as documented. Three things went beyond that: no audit had to
say `proved`; a gap was accepted for any node and time before the last `--since`; and that time lay after the
site's rebuild, so neither the rebuild nor the crash with a rolled-back site needed a proof. Now the audit before
the first loss must be `proved`, and the crash and the rebuild must have no gap, from 1 s after the new epoch.

|Commit|Seed|Operations|Result|
|-|-|-|-|
|d968b12|1|93,491|28 of 30. A new step wiped a node 45 s before two members of another site, which the audit documents as a gap in `secrecy`. A new probe expected a site's gap to end with the command, not with its next epoch|
|4ebc47d|1|93,663|27 of 30. That probe began before the block that logged the epoch, 0.7 s after its installation. `degraded-reads` counted 2 rebuilt items from a baseline in mid-scan; that they went to live homes is an inference|
|e942721|1|93,653|30 of 30|
|061b9c9|2|130,402|**Fail**: `convergence`, see below. Interrupted after 9 minutes, so the later steps and the final audit have no evidence|
|8c64289|2|90,104 answered|30 of 30, after the fix of `rebuild`|
|aa31a1b|3|100,021 answered|30 of 30|

The first two runs failed by errors of the new steps, and had no wrong answer and no failed request in a window. The
corrections had no second reader. The first shows a real limit: a death in another site within a minute of a double
loss leaves `secrecy` as a permanent gap. `refresh` has become weaker, because renewal can also change a write ID.

**A defect.** In the last run, after the crash with one site rolled back, `rebuild` exited with 0 under load. Over
3 minutes later, `status` still showed one stripe of that site beyond local repair, and its secret had 12 shares. A
second `rebuild` restored 14 items of 2 stripes, and the cluster became healthy. The likely cause is a write or refresh from
before the crash that was decided only after the pass had read its key; see `rebuild.md`. The 124,943 answers
up to then were linearizable, and no request failed in a window.

The evidence of the run at e942721:

|Promises|Counts|
|-|-|
|`linearizable`, `values`, `at-most-once`, `no-loss`, `listing`|88,128 answers on 5,353 paths; 48,670 values; 24,931 acknowledged puts and 63 indeterminate writes; 1,306 listings|
|`durable`, `any-8`, `refresh`|2,846 puts after the crash; 4,774 secrets on 16 nodes; 1,000 refreshed|
|`soft-delete`|200 restored; 4,439 deletes, 2,275 undeletes and 1,078 destroys|
|`rack-loss`, `one-site-down`, `two-sites-down`, `maintenance`|All of 20,618, 6,585, 1,107 and 9,389 requests answered|
|`degraded-reads`, `slow-nodes`, `spares`, `collector`|All of 1,590, 1,981, 7,354 and 917|
|`minority`, `convergence`, `accusations`|166 requests unanswered; 18 returns to health; 611 samples|
|`local-repair`, `epochs`, `merge`|1,667 items from 3 helpers; 22,396 audited repairs; 3 merges in mid-repair|
|`secrecy`, `lost-logs`|32,180 writes with the ranks 1, 4 and 4; 17 gaps for 17 lost disks|
|`plaintext`, `tokens`, `certificates`, `backup`, `interface`|4, 13, 4, 3 and 6 probes|

### Changed tests

|Change|Assessment|
|-|-|
|`findOrphan` lets a former holder keep items|Too wide: any group's loss of the stripe sufficed, also the former holder's own. Now the slot's present home must also lack the item|
|`advanceWorkerClocks`|Too wide: it skipped to the highest timestamp for any divergence. Now only to the birth of an item that no 2 honest voters of a group hold|
|The lying spare orders its own repair|As strict: it obtains slots, and the mutation with 3 grants is caught|
|The seeded bug of an unconfirmed epoch was made more obvious|Reverted. The checker now tests each installation, and catches the former bug in seed 0|
|The final checks wait for the clients; two directed faults|As strict; each operation must now also return|
|`TestIndeterminateWritesAreSettledOnce` accepts a refusal|A correct result, but no check-and-set was settled any more. One that applies was added; no test settles one as a conflict|
|4 restarting donors instead of 1|Lost the case of one. Now 0 to 3 must be replaced, and 4 must fail|
|48da42d rewrites secrets that used a spare|Too wide. Now only those whose spares cannot take the dead homes' slots|
|`TestReadRefusesWithSevenShares` waits for the epoch's end|As strict: until then, 8 shares are computable|
|Tests of repair on demand are deleted|The feature is gone. `TestReadReplacesOneHomeInsideItsSite` and `TestDegradedReadsStoreNothingAndAreLogged` demand more|
|`verifyHistories` expects soft-deleted items; the bound on optional calls follows the budget; settled spare margins|As strict. The failure behind the last is unexplained: that cluster has no handoff site|
|`TestAgeing` has a closed loop and a timeout of 1 minute|**Weaker**, and not restored: it no longer tests that repair keeps up. Only the full ageing run does|

The review ran 2,350 seeds. Three failed, also with the former checkers:

- **653.** Each member that had inspected an undecodable handoff stripe asked for a ballot at every retry. Now only the owner does.
- **200000340.** One site's clock was an hour fast. The commit of each refused expiry reset the retry time, so its
  nodes asked again at every sweep. The retry time now survives that commit.
- **200000262 still fails.** A put stalls for over 2 s, apparently at two lying relays, and the seed's eightfold
  node clock fences it after 1.9 s instead of 15 s. Its second attempt then reaches the timeout as indeterminate.

## Check of the third release

A fifth model listed the promises of the manual at 55ce7038 and of the changelog since 4434d3a. The program already
covered retained versions and the outage of a region. These were added; the last seven form the scenario `unattended`,
which deletes the authority's key before its first fault.

|Promise|Name|Evidence|
|-|-|-|
|A region that is lost for good is rebuilt on 4 sites|`region-loss`, `any-8`|Its disks are wiped under load, and `rebalance --lost-site` follows. Each write-once path reads meanwhile, each request succeeds afterwards, and each secret ends on 16 nodes|
|Logins work without a region, and a revocation binds each gateway in 30 s|`logins`|AppRole and JWT. Four kinds of revocation during the partition; each gateway is asked 30 s later and after the heal|
|A provisioner replaces only dead nodes of its site|`joins`|15 joins; refusals for a running node, another site, a site's outage and a used token; no failed request; the audit|
|Dead disks do not add up to a secret|`dead-disks`|`recover` on each of the 15 kept disks. No write has 8 shares there, although some unchanged secrets lost 8 holders|
|Gateways rebuild stripes beyond local repair|`automatic-rebuild`|4 disks of one group are wiped, and no `rebuild` runs|
|An increment misses no change|`increments`|A chain of 6 backups, 5 of them under load, is imported into a second cluster and compared with each final read|
|Rate limits|`rate-limits`|Each gateway admits the burst, and at most the rate beyond it|
|Overload answers 503|`overload`|4,096 puts at once. Each refusal has `Retry-After: 1` and no effect, and each request succeeds 2 s later|
|`rollback` restores once|`rollback`|An overwritten and a deleted secret, rolled back twice|

Still without evidence here: logins by certificate, the limits of roles, networks and daily joins, the pieces on dead
disks, a restore by time, the expiry of a replaced version, `access query`, certificate renewal, a change of the goal,
and the lists that the report prints.

`region-audit` now reads an audit between the outages and the loss, because a lost region leaves a documented gap. It
still demands `proved` for each claim, and all puts until then. That change had no second reader.

### Runs

These are all the runs, on 8 cores of a machine with other work. **None had a wrong answer or lost data.** A run is
"shared" if a second cluster used the same 8 cores; before 0fc9bf0e, each run also had its files on the
machine's one disk, and from then on in memory. 62b1c3ef has the final product code, and its runs had 8 to 10 cores.

```sh
go run -C promisecheck . --binary "$PWD/bin/sharevault" --scenario site    # or unattended
go run -C promisecheck . --binary "$PWD/bin/sharevault" --scenario region --survival-goal region    # or site
```

|Scenario|Commit|Cores|Seconds|Answered|Result|
|-|-|-|-|-|-|
|`unattended`, `--rate 60`|55ce7038|Shared, at idle priority|66||Aborted by an error of the new step: `node list` exits with 4 in a site's outage|
|The same|55ce7038|The same|766|35,048|16 of 17. `overload` was `STARVED`: one CLI write after the surge was refused, while CLI reads took up to 11 s|
|`region`, goal `region`|0453d40d|Shared|37||Aborted by a wrong JSON field in the new step|
|The same|0453d40d|Shared|507|99,224|14 of 14|
|`region`, goal `site`|0453d40d|Shared|315|58,433|14 of 14|
|`site`|263400be|Shared|1,046|230,680|30 of 31. `one-site-down` was `STARVED`: 81 of 13,155 requests failed during the site's rebuild|
|`region`, goal `region`|62b1c3ef|Shared|395|81,937|14 of 14|
|`unattended`|62b1c3ef|Alone|308|67,406|15 of 17, by an error of the check: see below|
|`region`, goal `site`|62b1c3ef|Shared|492|96,490|**Aborted** during the loss of the region, after 5 minutes. The checks of the outages and histories passed|
|`site`|62b1c3ef|Shared|900|194,452|**Interrupted** for lack of time, in the restart of all sites. The histories and the windows until then passed|

In `unattended`, an indeterminate put took effect after the final read, which came 4 s later and found nothing. That is
permitted, but `any-8` and `increments` compare later state with that read. The final reads now wait 30 s. That change
has had no run and no second reader.

The 81 failures of the first `site` run came with the cores 5% idle, most of them as `overloaded` at one gateway. The rebuild doubles its concurrency
until it measures a delay: it sent 8 orders of 256 stripes in 2 s, the refusals began, and the next order came 5 s later.
So a bulk job's start can cause refusals where processors are scarce. No change was tried.

### Campaigns

Each has `--rate 200 --keys 500 --refresh-rate 5 --seed 1`. "Regions" adds `--faults region --interval 60s --duration 6m
--changes ''`, on 3 regions of 2 sites. "All" has every default fault and change, `--duration 12m`, and `dev up --netns
--sites 5`. Each history was linearizable, and each key read at the end.

|Faults|Commit|Cores|Answered with quorums|Result|
|-|-|-|-|-|
|Regions, goal `region`|0453d40d|Shared for half|62,363 of 62,546 (99.71%)|Pass; PROVED|
|Regions, goal `site`|0453d40d|Shared|58,628 of 59,681 (98.24%)|**Exit code 1**; PROVED|
|Its first 135 s, with each failure logged|0453d40d|Shared|23,914 of 24,483 (97.68%)|**Exit code 1**|
|The same, as a control|0453d40d|Alone|24,431 of 24,473 (99.83%)|Pass|
|The whole run again|0fc9bf0e|Beside the tests of `.ci/run`|59,587 of 59,769 (99.70%)|Pass; PROVED|
|All: 120 faults, 5 changes|263400be|Shared|139,454 of 141,818 (98.33%)|**Exit code 1**|
|All: 145 faults, 9 changes, with each failure logged|0fc9bf0e|Alone|142,938 of 142,954 (99.989%)|Pass|

The audits after "all" ended with gaps, `secrecy` included: a whole site lost its logs beside other lost disks. The failed
run of "all" had three bursts of 600 to 800 failures, one of them during a compilation on the same cores.

**Why region campaigns fail on few cores.** In the logged run, most failures began in the 15 s after a killed region
restarted, with the cores 1% idle. In the control, the load took about 2 cores, and the 10 s after that restart took
4.5: 20 nodes start and catch up, and handed-off stripes return. On one machine that work takes the processors of the
surviving sites too, which separate machines do not. The control's only failures were refusals just after a region's
return, which the campaign counts against the cluster. An earlier run that answered 81% on 3 busy cores had less than
that peak; its log is lost, so the same cause is an inference.

## Check of the round of bug fixes

A sixth model, which wrote none of the system, compared the program with the promises of 9494dd22 and with the requests
behind the round's bugs. It read the gateway's and the client's source. It added these; all but the first form the scenario `requests`.

|Promise|Name|Evidence|
|-|-|-|
|No indeterminate put follows a successful check-and-set|`settlement`|The version at which each such put was read|
|Patches, purges, settings, and reads, deletes, undeletes and destroys of listed versions are linearizable|`requests`|Porcupine, on a model of a path's retained versions, version limit, `cas_required` and labels. Three requests for one path start within 10 ms, while a rack, a site and then all sites fail|
|Those requests are answered|`request-answers`|All of 4 windows, and each version at once after the load and after the wait|
|`cas_required` of the mount binds within 5 s|`mount`|Puts through each gateway|
|A rollback undoes no destroy, purge or later put|`rollback`|5 cases, a second run, and 300 paths that are erased during a run|
|A restore revives no destroyed secret or purged settings|`restore`|7 cases, from a file and from a directory, twice each; the same race|

**Control.** On 9494dd22, `requests` found 14 further violations beside two statuses 424, the first three of them histories that were not
linearizable. `rollback` failed 79 probes, and `restore` 17. That run was aborted where the release refuses `--restore-destroyed`
for a file, so `mount` had no control.

### Runs

These are all the other runs: seed 1, 5 cores of a busy machine, files in memory. **None had a wrong answer or showed lost data.**

|Scenario|Commit|Seconds|Answered|Result|
|-|-|-|-|-|
|`site`, in part beside the next run|06ac0273|1,095|244,711|30 of 31. `rack-loss` was `STARVED`: 2 of 6,888 requests. `settlement` passed on its record afterwards|
|`requests`, `--rate 100`|06ac0273|About 320||7 of 7|
|`region`, goal `region`|dc32dbb7|419|84,417|15 of 15|
|`unattended`|dc32dbb7|458|100,615|16 of 17. `automatic-rebuild` was `STARVED`: 6 of 15,061|
|`region`, goal `site`|dc32dbb7|549|108,942|15 of 15|
|`requests`, beside the control|dc32dbb7|207||7 of 7|
|`unattended`|a5747e96|522|107,621|15 of 17. `joins` and `automatic-rebuild` were `STARVED`: 1 of 58,524, and 3 of 9,884|
|`region`, goal `region`|a5747e96|519|111,130|**Aborted** in the loss of the region, so without final reads; 10 of 15|
|`requests`|a5747e96|137||7 of 7|

- **Seven writes met a broken connection.** A gateway [closes a connection that has carried no request](bugs/unused-connection-closes-early.md)
  after 10.0 s, and each of them began 8 to 14 s after a peak of concurrent requests. The two of `site` are in no access log. That
  these were such connections is an inference.
- **Five commands timed out after deaths.** The second `unattended` run measured the cores: in both periods they were at most
  1% idle, nodes took 60 to 64%, and other work at most 2%. Catch-up, refresh and rebuild thus saturate 50 nodes on 5 cores.
- **`rebalance --lost-site` exceeded its 5 minutes**, at 840 of 1,366 moves and still progressing, with no idle core and 3 to 5% of other work.
  At dc32dbb7 that step took 175 s, so a slowdown by the commits in between is not excluded.

The probe of a revoked certificate now expects exit code 6, as be017552 documents; the lead model reviewed that. It held in 5 of 5 trials
outside the program, and in the last run of `site`, below.

Of the list of promises, the program still observes nothing of: power loss and full disks, wrong clocks, lying nodes, the repair budget, scale
and speed, erasure times, the version kept after a minute, the rights to versions, access records and `access query`, certificate renewal and
key rotation, the map service, imports from files and Vault, a restore after a wipe or by time, Vault's clients, the Go library, monitoring and upgrades.

### Runs after the last fixes

A further model, which wrote none of the system, ran each scenario once at f1e5ab33: seed 1, files in memory, three at a
time on 10 cores each. Other scripts loaded the machine at the start (load average 56). **None had a wrong answer or showed lost data.**

|Scenario|Seconds|Answered|Result|
|-|-|-|-|
|`region`, goal `region`|327|65,997|15 of 15|
|`site`|683|161,014|32 of 32|
|`unattended`|290|72,824|**Exit code 1**, 16 of 17: `overload` failed as "not exercised"|
|`region`, goal `site`|262|47,661|15 of 15|
|`requests`|112||7 of 7|

- **The surge caused no refusal.** The gateway acknowledged all 4,096 puts within 3.1 s. The slowest took 2.6 s, under the
  3 s of waiting after which a client refuses. So this run has no evidence that overload answers 503 with `Retry-After` and
  without effect. All 921 requests of the window afterwards were answered. That 10 cores, instead of 5, absorb the surge is an inference.
- **`rebalance --lost-site` took under 103 s** with goal `region`, and under 58 s with goal `site`: the step's 118 and 73 s, less
  its initial wait of 15 s. With twice the cores, this does not exclude the slowdown suspected above.
- **39602f6c is not covered.** It landed during the runs, and makes `rebalance` ask for consent to a third lost site.

## The two earlier checks

### First check

One 5-site cluster took up to 95 operations a second, through faults like those above. Four runs at f27f7ec,
b6e5b4e and 02a1631 (twice), of 6,861 to 9,900 operations at a load average near 300, had no violation, answered
every request in their windows, and rejected 17 of 17 doctored records. The generator missed its rate in three.
The message log did not exist yet. The lead's repeats at b49bbe4 and d2d4e72 passed.

As a new user, it found:

- Five errors in `docs/`, which it corrected: `delete` has no `--json`; an unknown body field is `invalid`; a
  version above the latest answers 404; `PATCH` turns bytes into an object; `status` had no section.
- `status` counted each stripe beyond local repair 8 times (152 for 19).
- A refused read ended in Go's "context deadline exceeded"; `get` and `status` gave no hint to run `dev up`;
  `dev up --sites 3` left an empty directory.

It also judged changed tests. `TestReadRefusesWithSevenShares` was strict enough, but does not show that 6 members
refuse to repair: it passes without that rule, because no spare is reachable.
`TestStripesLostWithTheirHandoffSiteAreReported` was too weak: with the eightfold count, it passed when a seeded
bug left 8 of 19 stripes without a record. No seed of the simulation was excluded and no timeout raised, but these
changes weakened its checkers:

|Commit|Change|Assessment|
|-|-|-|
|b73afe8, c3208d5|A spare may keep a redundant copy until a forced rescan, which waits 30 s first|Loosened after failures, and disclosed. It matches the documented 30-minute rescan|
|b73afe8|A commit notice is checked by the state of its ballot's accept, not by the state that it carries|Nothing compared the two states. Not disclosed|
|b73afe8|Orphans in destroyed handoff stripes were exempt|Reverted in 7870c3c|
|e252133|Three mutations that survive were removed from the list|Disclosed. The simulation does not verify those three rules|
|b73afe8|Faults begin only after the first start, which avoids seed 224|Disclosed. a5ad974 fixes that bug, but the simulation still waited|

The weak handoff test and the loosened simulation checker were tightened before b49bbe4.

### Second check

It added listings, refresh, backups, the audit and the operator's tasks, in three concurrent clusters: `faults`,
`tasks` (a gateway isolated in mid-write, HTTP 429, revocation, drained restarts, replacement, a resumed restore)
and `moves` (growth, drain and loss of a site). It opened product source only after a failure. No run had a wrong answer.

|Commit|Load average, 16 cores|`faults`|`tasks`|`moves`|
|-|-|-|-|-|
|1060c96|150 to 230|Pass|Out of time (then one scenario with `moves`)||
|1060c96|320 to 420|Not run|Stopped; not healthy in 40 s, and a window at 85%|Stopped; growth took over 120 s|
|da043db|360 to 460|Pass|Out of time; not healthy in 40 s|Out of time; growth took over 120 s|
|da043db|160 to 270|Not run|**Fail**: 98.5% answered; 16 indeterminate writes during the drained restarts; once not healthy in 40 s|**Fail**: 98.4% answered|
|fd58df1|30 to 80|Pass|No write needed settling in 3 attempts; all else passed|Pass|
|baa241f|11 to 65|Pass|Pass, with 1 settled write|Pass|

The last run had 25,694 operations, answered all 6,705 requests in its windows, and rejected 72 of 72 doctored
records. Between the runs, two clusters moved to memory, the time for a recording rose from 205 to 265 s (450 s in
the fourth run), a probe waited for a free slot after a 429, and the gateway was isolated up to 20 times until a
write needed settling. No promise's limit changed.

- **Hot paths recover from CPU starvation later than the others.** In the fourth run, 125 of 132 indeterminate
  writes were on the 4 hot paths. On one, puts took 3 to 15 s for about 17 s, while its reads mostly took under
  0.5 s and the median put to other paths under 0.3 s. The cause is not known.
- **The audit took a replacement with an earlier clock for a wiped log.** The stored cluster's test found it, with
  the clock 3 years back. Chains were ordered by start time alone; now the incarnation comes first.

### Repeats

|Commit|Result|Answered operations|
|-|-|-|
|a4bc1dc|23 of 23|47,733|
|4805c28|23 of 23|58,622|

The campaign at `4805c28` (seed 81) passed, but showed a cost of the wait for earlier writes: its operator is
interrupted about every 16 s, its dealer abandons refreshes all the time, and so one growth ended only after the load.
The run therefore covered 4 map tasks. Counting the wait from the map's publication, instead of from the start of
each run, would let it resume.

At 8e8dd23, 29 of 30 promises passed, `one-site-down` among them, beside a campaign and other clusters. `rack-loss` was `STARVED`: 1 of 10,304 requests was refused at 77% CPU pressure. The campaign (`--seed 3 --rate 200 --keys 500 --refresh-rate 5 --duration 5m`) passed with 44 faults and 99.78% of 59,991 operations answered; it did not reach `lose`.
