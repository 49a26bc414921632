# Slow members

## Problem

On 60 separate machines, one slow member set the tail of every client: the read p99 went from 56 ms to 85 with one node 40 ms late, and to 583 with one slow site. A write waits for 28 stores, so three slow disks took its p99 to 1,080 ms. `docs/benchmarks.md` has the test bed and the final three runs of each release.

## What each part gains

Rows with three figures are alternating runs, and the others are single runs.

|Part|Measure, ms|Without|With|
|-|-|-|-|
|No commit pacing at moderate load (`5ae71ec`, `fsync.md`)|Write p50 above its floor|22|12|
|CUBIC for BBR (`fc390e7`, `congestion-control.md`)|Quiet write p99|177, 175, 174|170, 164, 159|
||Quiet read p99|54, 55, 53|53, 52, 53|
|Degraded read, against a third site only (`degraded-reads.md`)|Read p99 with a node 40 ms late, placement by distance|68, 68, 68|45, 46, 48|
|Placement by distance (`placement.md`); its floor is 39 for 49|The same|51, 52, 52|45, 46, 48|
||Quiet read p99|52, 51, 53|43|
||Read p99 in a rack's repair|60, 78, 61|57|
|Spares for late homes, and handoff of a slow group|Write p99 with three slow disks, against the previous release|1,075, 1,121, 1,083|200, 161, 174|

The placement rows compare two clusters on the same machines, and did not alternate. In the second run with BBR, the next restart began before one generator had finished, and 10 of its last requests failed.

## Estimating a delay

`internal/replytime` judges each reply against its round trip, with a tolerance of a margin plus 3 times the median of all nodes, so that overload raises the tolerance and one slow site does not.

- **Counting late replies** flagged a node after one pause, because dozens of replies queue behind it. The history therefore has one bit for each 100 ms.
- **The connection's own minimum round trip** follows a slow route within minutes, after which the site no longer seems slow. The base rises by 1 ms a minute instead.
- **A base for each node** missed a node that was already late when the client connected: its replies matched its own round trip. The main table could not show this, because its faults begin under load. It appeared when I restarted gateways to compare variants, and all six runs gave 84 ms. The base is now that of the group's nearest member, with 2 ms for the others.
- **Spares spent on late homes** are missing when a member then dies. A rolling restart in CI refused one such write, by my reading of the code; the failure named no cause. The writer now retries. `TestRollingUpgradeRefusesNoRequest` is unchanged.

## Wrong guesses

I put the quiet write tail down to steal time for an hour; it was BBR. I expected returns of handed-off stripes to cause the tail beside a slow site, and planned to defer them; ranking noise was the larger part (108 to 79 ms), so they still run. My first gateways had 4 vCPUs and were 60% busy, mostly with the test network, which added noise to everything.

## Open

1. **A rack's repair misses 1.05 times quiet**: 1.14, 1.51 and 1.16, and 1.33 with placement by distance. The tail follows the bytes that repair moves (`repair-pace.md`), so moving fewer is the next step. A pace that yields to request latency is not built. In the run with 1.51, one gateway was slow for reads and writes alike, and logged nothing unusual.
2. **A saturated healthy cluster spends spares**, because writes take queueing for slowness. After one closed-loop preload of 600,000 secrets, the nodes' counters showed about a million rebuilt items beyond those of the rack's repair, and the read p99 was 72 and 57 ms in the next two windows of 20 s, then 43. I infer that homes were receiving their items from spares. `cpu-per-operation.md` has a failed fix. This should come first.
3. **Writes beside a slow site** take 190 to 199 ms against 182. Deferring returns while the primary group is slow is untried.
4. Repair takes 40 to 46 s against 36 to 39. The claims of `one-slot.md` cost 15% more CPU.
5. A rack is one node in this test bed. A slow rack of 5 groups' members was not measured.
6. One local campaign (seed 2, `bfd378c`) had 92 failed requests while it counted a quorum, during a site pause within `lose`. The cause is unknown.
