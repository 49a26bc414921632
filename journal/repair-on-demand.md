# On-demand repair

Superseded by `degraded-reads.md`. The last commit with this code in use is `79f35f3`.

## Problem

Read p99 during a rack's repair missed 1.1 times the quiet p99 in two runs of three
(`baseline.md`). A read of a lost share ran the owner's whole step: inventory, binding, a TLS call
of the node to itself, contribution and confirmation. It waited for the slowest of 9 disks, and
queued behind background batches.

## Floor

The invariants order three durable records: the binding on 7 members, then the helpers' log
records before they send, then the target's before it uses the sum. The last overlaps the
reconfirmation. That is 3 round trips and 3 syncs on a spare, and 2 of each on a home.

## Options

| Option | Result |
|-|-|
| **The responsible member plans by itself (chosen, `afa2f8d`)** | At the floor. It assumes that reachable homes have their items. A binding succeeds only on members that know no other, so 7 successes replace the inventory. Anything unexpected falls back to the full step. |
| Bind in the contribution round | One round trip and one sync less. The helpers would send while only they and the target know the binding. If the spare then loses its disk and those 3 are absent, it can receive a second slot. Not built. |
| The same, with the payload withheld until 7 have answered | Safe, but the helpers have logged a send that may never happen, and the audit would count it. Not built. |
| Bind once per absent member, for all older writes | No binding on the read path, and none per write. It needs agreement on an ordered list of claims, and three short restarts would use up the spares of every key. Not built. |
| The client reads a piece and computes the share | No extra round trip, sync, epoch or spare. The brief calls pieces repair-only, so it is not built. It is the only option that reaches the quiet latency. |

The spare takes a slot only if it cannot reach the home itself, so a reader cannot use up spares.
It needs no new epoch: the old one stays active until the next is proposed. During the rekey, a
read waits up to 50 ms instead of failing at once. The client still asks all 3 spares, because it
does not know the bindings; the other two answer without I/O beyond the record.

`repair_delay` stays 2 s. It does not delay reads, and a shorter one would spend spares on every
restart.

## Priority

With one processor, Go polls the network only when nothing is runnable or after 10 ms, and
`runtime.Gosched` does not change that. A timer would idle the processor for 1 ms per yield.
`internal/background` parks the task on a pipe every 0.2 ms, which forces one poll.

## Measurements

`bench-repair --secrets 60000 --processors 1 --budget 15000000 --scenarios kill` on ten virtual
machines (`repair-speed.md`), one run each. A quiet read takes 3.0 ms at p50 and 6.5 ms at p99,
nearly all of it in the network tunnels.

| Nodes | Reads of lost shares, p50 / p99 | All reads, p99 | Durable votes, p99 | Failed reads |
|-|-|-|-|-|
| Before (`afa2f8d^`) | 17.7 / 62.0 ms | 51.6 ms | 24.6 ms | 5 |
| Direct rebuild and larger batches, gate disabled | 11.4 / 42.2 ms | 33.1 ms | 21.3 ms | 0 |
| With the gate | 10.6 / 30.5 ms | 25.9 ms | 16.5 ms | 0 |

The gate costs throughput where the processor is the limit: at 60 MB/s and 400,000 secrets, the
run without it took 31.6 s at a read p99 of 126 ms, and the run with it was unfinished when it was
stopped, after about 35 s.

Wrong guess: that yielding helps with several processors too. With 4, it lowered the repair rate
from 199 to 172 MB/s, and read p99 only from 51 to 47 ms. The gate now leaves one processor free
instead.

## One sync less (`25b4f44`)

The target's log must be durable before it *stores* the sum, but a read need not wait for that. The helpers'
durable records already show what the target received, and its record of the share that it sends follows those of the
contributions in its own log. The read is now answered after the reconfirmation. A spare also chooses its helpers among
the first 7 members that confirmed the binding, which avoids a member that is slow at that moment.

`bench-repair --secrets 40000 --processors 1 --budget 25000000 --read-rate 400 --write-rate 100` on one disk, with
both changes, alternating, on shared cores at load averages around 100. The evidence is weak:

| Reads of lost shares, ms | Before | After |
|-|-|-|
| p50 | 53, 58, 27 | 45, 25, 20 |
| p99 | 213, 181, 168 | 178, 241, 168 |
