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
