# Independent check of the promises

A model that wrote none of the system made this check. The list, and each pass or fail label, is
model-labelled. The list comes from the brief, the README and `docs/` only.

## Method

A Python recorder and checker, outside the repository and sharing no code with it, use the binary
from a clean export. One default 5-site loopback cluster gets an open loop of up to 95 operations a
second through all gateways and the CLI: 4 hot paths, 60 warm ones, and 60 that are written once.
Values are unique, of 256 B to 4 KB, and 1% have 64 KiB. From the third run, 5% of the operations are
CLI writes with a short timeout (40 to 800 ms in the last run), so that some expire in mid-protocol.

Faults, in order: a rack wiped and replaced; 3 nodes rolled back to copies of their directories; a
group partitioned to 7 and then 6 members during a repair, healed, and split 3 more times; a site
paused; a site isolated; one and then two sites killed; everything killed and restarted with one site
rolled back; a site replaced and rebuilt. Then `recover` reads the stopped disks.

The checker has its own linearizability search, in which a refused write never applies and an
indeterminate one at most once. Each run also checks 17 doctored copies of its record, such as a stale
read, mixed bytes, a lost write, a deleted secret that returns, and a refused write that appears. Each
copy must fail the check that it targets.

## Promises

| Promise | Evidence | Result |
|-|-|-|
| A read returns the latest acknowledged version or refuses; check-and-set and delete are linearizable | Search over each path | Pass |
| A read never mixes versions, also during repair | Bytes of each read | Pass |
| A success applies once; a conflict or refusal never; an indeterminate write at most once | Values and versions | Pass |
| An acknowledged write survives restarts, old disks and empty disks | All paths read after the restart and at the end | Pass |
| Any 8 shares return it | Write-once paths read with two sites down, from repaired sites | Pass, for one pair of sites |
| A put is acknowledged only with 28 durable items | No put succeeds on 3 sites | Pass, in part: SIGKILL does not test fsync |
| A minority never answers | The isolated site's gateway and CLI | Pass |
| Puts continue with one site down, and reads with two | Windows from up to 2.5 s after each fault | Pass; hot and warm paths not required with two down |
| Repair uses 3 helpers and stays in the site | `status` | Pass, by the system's own counters |
| A merged group has one key before repair; no superseded epoch is used | 10 members after each heal, one fingerprint per epoch, no rebuild with 6 members | Pass, in part: the order of events is not visible to a user |
| No node or group can determine a secret | `recover` fails on each single site; no plaintext or token in data or logs | Pass at rest |
| The per-node message log proves that | None: 02a1631 has no message log | **Not checked** |
| `rebuild` restores a site; `recover` needs any 8 shares | Two sets of 3 sites recover each final value | Pass |
| Statuses, exit codes and limits are as documented | The record, and bad input | Pass, after the corrections below |

Not checked: the repair budget, wrong shares, full or corrupt disks, clock jumps, `--netns`, the `vault`
CLI, and any figure for scale or latency.

## Runs

These are all the runs, on 8 shared cores at the lowest priority, with a load average near 300. The
generator did not reach its rate in three of them.

| Commit | Seconds | Operations | Indeterminate or disconnected | Answered in the windows | Violations | Doctored records rejected |
|-|-|-|-|-|-|-|
| f27f7ec | 121 | 7,242 | 17 | 1,514 of 1,514 | 0 | 17 of 17 |
| b6e5b4e | 109 | 9,900 | 17 | 2,106 of 2,106 | 0 | 17 of 17 |
| 02a1631 | 141 | 6,861 | 29 | 1,202 of 1,202 | 0 | 17 of 17 |
| 02a1631 | 122 | 6,920 | 40 | 1,216 of 1,216 | 0 | 17 of 17 |

## As a new user

The README's cluster commands, `demo`, the library example, `bench`, a 20 s `dev campaign`, `rebuild`
and `recover` work. The full test suite was not run. Empty and oversized secrets, bad paths, tokens and
targets, and missing directories all give an error and the documented code.

- Corrected in `docs/`: `delete` has no `--json`; an unknown body field has the class `invalid`; a
  version above the latest answers 404; `PATCH` turns stored bytes into an object; `status` had no section.
- `status` says "N stripes are beyond local repair" with N 8 times too high (152 for 19).
- A refused read ends in Go's "context deadline exceeded". `get`, and `status`, with a missing
  directory name a TOML file, and lack the hint to run `dev up` that the `dev` commands give.
- `dev up --sites 3` is refused but leaves an empty directory.

## The corrected tests

**`TestReadRefusesWithSevenShares` is as strict as its purpose needs.** It reads with exactly 8 shares,
requires `ErrUnavailable` with 7 while a read quorum exists, and reads again after the heal. It does
not show that 6 members refuse to repair: it passes with that rule removed, because no spare is reachable.

**`TestStripesLostWithTheirHandoffSiteAreReported` is too weak.** Each stripe counts 8 times, so "at
least 19" holds once 3 of 19 are reported. With an overlay that drops some announcements, 8 of the 19
lost stripes had no record in the handoff site, the counter was 88, and the test passed. It should
require a record of each path on that site's disks: that count was 11 with the bug and 19 without.
A wait in `rebuild_test.go` uses the same comparison.

## Changes to the simulation's checkers

Through 02a1631, no seed was excluded and no timeout of a checker raised. These changes weaken a check:

| Commit | Change | Assessment |
|-|-|-|
| b73afe8, c3208d5 | A spare may keep a redundant copy until a forced rescan, which now waits 30 s first | Loosened after failures, and disclosed. It matches the documented 30-minute rescan, and missing items still get no rescan |
| b73afe8 | A commit notice is checked by the state of its ballot's accept, and no longer by the state that it carries | Adds notices without a state, but nothing compares the two states. Not disclosed |
| b73afe8 | Orphans in destroyed handoff stripes were exempt | Reverted in 7870c3c |
| e252133 | Three mutations that survive were removed from the list | Disclosed. The simulation does not verify those three rules |
| b73afe8 | Faults begin only after the first start, which avoids seed 224 | Disclosed. a5ad974 fixes that bug, but the simulation still waits |

## Repeat at b49bbe4

The same recorder and checker, run by the lead on the merged code: 10,637 operations, 13 of 13
checks pass, and 17 of 17 doctored records are rejected. The weak handoff test and the loosened
simulation checker were tightened before that.

It passed again at d2d4e72, after the last product change.

## Second check: listing, refresh, map changes and the operator's tasks

Another model that wrote none of the system extended the check, again from the brief, the README and
`docs/`. The labels are model-labelled. It opened product source only after a failure, in
`internal/audit`, `internal/msglog` and the delegate, and for the stored cluster's test.

Three clusters now run at once, each under the load above. That load gains 12 paths that are created and
deleted in turn, 4 listings a second (CLI and HTTP, paged, recursive or not), and a refresh of 20 busy
paths about every second, whose dealer gets a SIGKILL timeout in 30% of the runs.

|Scenario|Events|
|-|-|
|`faults`|The faults above, and an export with two sites down and with one replaced. A node's log is archived before its disk is rolled back|
|`tasks`|A refresh between disk snapshots; a gateway isolated for 6 s in mid-write; 16 writers at a gateway with `--max-in-flight 2` while a rack dies; its certificate revoked; 4 nodes drained and restarted; a running and a silent node replaced; a restore that is killed and resumed while a rack dies|
|`moves`|A site added, with `rebalance` killed, a new rack wiped and a site isolated; a site drained and stopped; a site wiped and declared lost|

The 13 earlier checks apply to all three, as far as a scenario has their faults. These are new:

|Promise|Evidence|Doctored records|
|-|-|-|
|The message logs prove secrecy, locality, epochs and key confirmation|`audit` proves 9 claims, with ranks 1, 4 and 4, and counts at least the record's acknowledged puts|A gap; too few writes|
|A listing reflects every acknowledged put and delete, in order, or refuses|Each entry against the writes that could be the latest|An omitted, a deleted and a repeated path|
|A backup is complete, in versions that were current|Decrypted with `age`, and checked as a listing and as one read for each path|An omitted path; an old version|
|A restore is exact and resumable, keeps differing secrets, and imports nothing from a truncated file|Reads of every restored path; exit codes|An omitted path|
|A refresh keeps value, version and creation time; old shares do not combine with new ones|The histories; `recover` on two sites before, after, and one of each|A changed time; an unchanged write ID; a mixed recovery|
|A gateway settles a write that timed out|A success after more than 5.5 s, no 424, and the histories|A 424|
|HTTP 429 has no effect|Values, and final versions against the count of other puts|A refused put that applied|
|A revoked certificate or token, or a missing right, gets nothing|New and open connections, also after a node missed the order|An answer to each revoked one|
|Drained nodes restart without a refusal; an unsafe drain is refused|Every request of the window; exit codes|A refusal; exit code 0|
|A replaced machine exits; a silent one needs `--powered-off`; `--id` is idempotent|Its log; exit codes; the incarnation|A machine that runs on; exit code 0|
|Growth, drain and site loss keep all promises and end balanced|The histories, windows, maps and audit; 2 of the 4 final sites recover every value|A drained site with ranges; an empty recovery|

The audit is the product's own program, so the first row is not independent of it. `recover` selects items
by write ID, so the mixed recovery shows that the product does not combine them, and not that nobody could.

Not checked from outside: fsync and power loss, wrong shares, full or corrupt disks, the repair budget,
erasure within an hour, key and authority rotation, certificate expiry, replacement of map servers, import
from Vault, a token's revocation at an isolated gateway, `--netns`, and any figure.

### Runs

These are all the runs, on 16 cores that other work shared. No run had a wrong answer: the checks of bytes,
linearizability, refused writes, listings and backups passed in each, as far as it got. A load average far
above the core count fails the checks of time, whose limits were not changed.

|Commit|Load average|`faults`|`tasks`|`moves`|
|-|-|-|-|-|
|1060c96|150 to 230|Pass|Out of time (then one scenario with `moves`)||
|1060c96|320 to 420|Not run|Stopped; not healthy in 40 s, and a window at 85%|Stopped; growth took over 120 s|
|da043db|360 to 460|Pass|Out of time; not healthy in 40 s|Out of time; growth took over 120 s|
|da043db|160 to 270|Not run|**Fail**: 98.5% answered; 16 indeterminate writes during the drained restarts; once not healthy in 40 s|**Fail**: 98.4% answered|
|fd58df1|30 to 80|Pass|No write needed settling in 3 attempts; all else passed|Pass|
|baa241f|11 to 65|Pass|Pass, with 1 settled write|Pass|

The last run took 126 s. Its 25,694 operations and 882 listings had no violation, all 6,705 requests in the
windows were answered, and all 72 doctored records were rejected.

Changes to the check between these runs: `moves` became its own scenario, and both new ones moved to
memory; the time for a recording rose from 205 to 265 s (450 s in the fourth run); a probe of the revoked
certificate waits for a free slot, after one got a 429; the drain check names each refusal; and the gateway
is isolated up to 20 times, until a write needs settling.

### Findings

- **Hot paths recover from CPU starvation later than the others.** In the fourth run, 125 of the 132
  indeterminate writes in the examined periods were on the 4 hot paths. On one, puts took 3 to 15 s for about
  17 s during the drain and the site kills, while its reads mostly took under 0.5 s and the median put to
  other paths, in most periods of 2 s, under 0.3 s. The cause is not known. In the fifth run the slowest
  request of the drain took 0.56 s.
- **The audit took a replacement with an earlier clock for a wiped log.** The stored cluster's test found
  it, with `time.Now` moved back 3 years by an overlay. Chains were ordered by start time alone; now the
  incarnation comes first. That test passes 3 years back and 25 years ahead, and fails when one letter of the
  store's key derivation label changes.
