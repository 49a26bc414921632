# Epoch agreement and failure detection

## Problem

TGDH assumes view synchrony and supplies no failure detection. The system needs an active epoch within 1 s of a crash or heal, and no epoch change under CPU overload, because each change suspends votes and repair. 600 node processes share 32 cores, so idle heartbeats cost real capacity.

## Measurement setup

"Simulated" is `TestConvergenceTime`. "Processes" is a throwaway driver, not in the repository: 50 processes (5 groups) with `internal/epochs` over `internal/transport` on loopback, on a 32-core AMD EPYC shared with other builds and tests. Each configuration ran once, with 10 samples per event.

## Heartbeat pattern

| Option | Messages per member and second | Idle CPU per process |
|-|-|-|
| All-to-all every 150 ms | 60 (computed) | 8.8 ms/s |
| Ring every 150 ms, others every 3 s (chosen) | 9.3 (simulated) | 4.4 ms/s |
| Star through the lowest member | about 12 plus the background rate (computed; not built) | |

Both CPU figures are from simultaneous runs with `GOMAXPROCS=2` at a load average near 250. Other runs of the ring gave 4.1 (`GOMAXPROCS=1`), 5.7 (2) and 6.7 (32) ms/s. Six times fewer messages only halved the CPU. The remainder was not profiled; timer wakeups and the transport's pings are the suspects. 600 idle nodes extrapolate to 2.5 to 4 cores.

A ring alone finds a partition one member at a time, at 700 ms each. So the member that misses a heartbeat probes everyone and names the silent members, and the others probe those in parallel. The 3 s heartbeats find broken links outside the ring.

## Timeouts

- **Fixed timeouts** (delay estimate forced to zero): 50 processes on 2 cores took 34 epochs and 11 s to start, and with 4 spinning goroutines per process a group had not recovered 60 s after a kill. The host's load average was also near 250, so this overstates the difference.
- **One estimate for all peers, also fed by peers that returned after being dropped.** Failed `TestFlappingMemberIsExcludedUntilStable`: a member that vanished for 1.5 s every 3 s raised the timeout for everyone until it no longer counted as failing.
- **One estimate per peer, plus both members' timer lateness (chosen).** 50 processes on 2 cores started in 1.3 s with 5 epochs, one per group. With 4 spinning goroutines per process there was no epoch change in 30 s. The cost: a kill in that state took 9.3 s to produce the next epoch. The old epoch stays usable by the 9 survivors while the failure is being detected.

A sample can at most double the estimate (plus 25 ms), so one long pause does not slow the next detection.

## Convergence

| Event | Simulated median / maximum | Processes, minimum to maximum |
|-|-|-|
| Kill | 54 / 58 ms | 57 to 91 ms |
| Silent crash (`SIGSTOP`) | 665 / 756 ms | 592 to 776 ms |
| Heal (`SIGCONT`) | 23 / 74 ms | 16 to 190 ms |
| Restart | 15 / 16 ms | 265 to 352 ms |

The 40 process events took exactly 40 epochs. A restart probably waits for the transport's redial backoff of up to 300 ms. Two more runs at a load average near 65 had maxima of 157, 863, 206 and 473 ms. At a load average near 250, the same events took 0.1 to 16 s and 45 epochs: the 1 s target does not hold on a host that is oversubscribed 8 times.

Two mistakes that the simulation found:

- A restart sometimes cost two rekeys. The new life's first heartbeat accepts nobody, so the other 9 agreed at once on an epoch without it. The proposer now waits 200 ms if it hears a member outside the component.
- A heartbeat still in flight from a killed process cancelled the short probe that its connection reset had started. The first heartbeat after a reset now starts a second probe.

## Choosing the member list

"The lowest member proposes whomever it hears" was rejected on paper: with one broken link, two proposers take the other 8 members from each other forever. Each member instead picks the best clique, in one shared order, that no member of it has already outbid. There are at most 512 candidates, and the first one succeeds in a healthy group. A proposal needs every listed member to report the same list, so a dead member's stale row cannot exclude a live one.

Backoff that always applies was rejected too: after repeated 5/5 partitions each half would exclude the other. It applies only while 7 members remain.

## Round messages

Separate announce, key and confirm messages need buffering and per-message retransmission. One cumulative signed message per member needs neither, for a few hundred more bytes. The proposer sends the bare proposal before its own fsync, so a rekey has two sequential fsyncs instead of three. A rekey of 10 members takes 13 ms (`BenchmarkRekey`).

Members are grouped by announced tree, not by epoch ID, which handles partial installations without a special case. Tree secrets are not saved: a restart forces a rekey anyway.

## State file

Write-and-rename allocates blocks at every save, which fails on a full disk, needs a directory fsync, and leaves superseded keys in freed blocks. Two preallocated slots, written in place, avoid all three. Saves run in their own goroutine so that a slow fsync cannot delay heartbeats. A member whose save stalls says so in its heartbeats and is excluded; otherwise it would block every round.

Incarnation floors rise at the promise, not at installation. If only one member installed the epoch with a replacement, 7 others could otherwise form an active epoch with the predecessor.

## Model

"No repair commits after a later epoch became active" is too strong as written: reconfirmation replies can be in flight while the later epoch installs. `model/epoch.pml` checks that no repair commits if the later epoch was active before reconfirmation began. After disk loss, numbers no longer order epochs, so the model orders them by when all members had promised. It verifies 1.9 million states with 4 members and 1 restart, and 1.4 million with 3 members and 3 restarts. `VOLATILE_PROMISE` shows that the promise's fsync is needed even though proposals name lives.

600 seeds of `TestRandomFaults` pass.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes. [Save levels and suspects](stalled-rounds.md) have since replaced the rules for slow disks and lying members.

### Guarantees

- A member installs an epoch only after every listed member has durably promised it and confirmed the same key. The list names each member's **life**, a random ID of one process start, so every restart forces a new epoch.
- A member stops using its epoch before it sends a promise for a later epoch. While it keeps its disk, its epoch numbers only increase.
- A repair's 4 participants intersect the 7 members of any later active epoch. A repair that starts to reconfirm its epoch after a later one became active cannot commit.
- A member ignores an incarnation once it has promised an active epoch with a higher one at that index, which it has heard itself. Other members learn this from two members of their next epoch.
- Clocks affect only timing. An epoch number is `max(highest promised + 1, wall clock in ms)`, with a random 64-bit nonce. A member ignores a number over 2^62 above its clock, so a higher one always becomes valid.

A lying member, such as one that keeps sending wrong confirmations, prevents new epochs until it is stopped; it cannot make members install different keys.

### Failure detection

Heartbeats are unsigned and rely on mutual TLS. The connected members form a ring, and every partition cuts some link of it. A member therefore sends frequent heartbeats only to its successor in the ring, and to the members outside its epoch. An overdue heartbeat starts probes of all members.

| Timer | Value |
|-|-|
| Heartbeat to the successor and to non-members | 150 ms |
| Heartbeat to other members | 3 s |
| Heartbeat is overdue | interval + 150 to 300 ms + *delay* |
| Probe timeout | 600 ms ([400 at first](slow-member-redundancy.md)) + 3 × *delay* |
| Probe timeout after a connection reset | 40 ms + 3 × *delay* |
| Wait before proposing 7 to 9 members while others may join | 200 ms |
| Wait before proposing fewer than 7 members | 500 ms |
| A pending save counts as a stalled disk | max(1 s, 3 × *save*) + 3 × *delay* |
| Exclusion from the third failure, each within 20 s of the last exclusion | 0.5 s, doubling to 16 s |

*delay* is a decaying peak, at most 2 s, of the two members' timer lateness and of the peer's heartbeat lateness. Time in which the process was not scheduled does not count toward a timeout. Overload therefore slows detection instead of changing the epoch.

Each member reports a decaying peak, at most 10 s, of the durations of its completed saves, or the age of its pending save if that is higher. *save* is the seventh lowest among the reachable members: the slowest disk that an active epoch needs. Up to 3 slow disks are therefore excluded, and with more, a new epoch takes longer.

A component is a set of members that all hear each other. The largest such set wins, and the other members choose among themselves. If one link fails in one or both directions, its higher-numbered end is excluded. Flapping members and members with a stalled disk are excluded only if 7 members remain.
