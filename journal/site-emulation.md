# Site emulation

## Problem

One machine has to stand in for 12 sites with a round trip of 10 to 78 ms per pair, with partitions, link caps and byte counts. The kernel has no netem. The emulator shares its cores with up to 600 nodes, and the default mode has to work without root.

## Delay

An earlier prototype compared these at an offered 1M messages/s, in batches of 16, on 16 vCPUs. They were not measured again.

| Emulator | Messages/s | Emulator cores | Error p50/p99, ms |
|-|-|-|-|
| vde wirefilter | 230k | 10.4 | overloaded |
| TUN router, MTU 1500 | 435k | 7.2 | overloaded |
| TUN router, MTU 1500, GSO passthrough | 1M | 6.2 | 0.8/3.6 |
| **TUN router, MTU 65000** | 1M | 3.1 | 0.6–1.1/1.4–6.2 |

The router has one worker per site. A worker reads that site's TUN device and one queue of the host's device, keeps packets in a heap by delivery time, and sleeps in `ppoll`, because Go's timers have a resolution of 1 ms when the process is idle. It runs at niceness -15.

### Ordinary or raw system calls

The first version (4272bb8) used ordinary system calls on locked threads and took 0.44 cores for only 500 requests/s. The suspected cause, not confirmed by a profile, was the runtime's monitor thread, which retakes the processor of a goroutine that is always in a system call. 634c4b3 uses raw system calls on unlocked threads.

`BenchmarkDelayError`: 12 sites, 1,320 TLS connections, unbatched 1,400 B echoes, 3 s per rate, 3 alternating runs on an otherwise idle 32-vCPU guest. The host was contended: in the ordinary variant's runs, the vCPUs waited 43 to 104 s for 70 to 86 s of CPU time.

| Requests/s | Variant | Router cores | Error p50, ms | Error p99, ms |
|-|-|-|-|-|
| 500 | ordinary | 0.43, 0.44, 0.45 | 0.72, 1.12, 0.82 | 1.5, 10.8, 7.7 |
| 500 | **raw** | 0.27, 0.30, 0.37 | 0.71, 0.82, 1.09 | 1.6, 5.7, 9.6 |
| 10,000 | ordinary | 1.59, 1.52, 1.64 | 1.3, 1.4, 3.3 | 4.4, 11, 22 |
| 10,000 | **raw** | 1.28, 1.52, 1.38 | 1.1, 4.2, 2.3 | 9.6, 49, 23 |
| 50,000 | ordinary | 3.75, 3.45, 3.21 | 6.9, 22, 34 | 56, 101, 176 |
| 50,000 | **raw** | 3.50, 3.45, 3.47 | 3.9, 8.0, 15 | 48, 50, 61 |

Raw calls save about 0.15 to 0.2 cores at the two lower rates, less than expected, and nothing at the highest. The error is lower at 50,000 requests/s, no better at 500, and worse in the p99 at 10,000, all within heavy noise. The minimum error was 0.2 to 0.7 ms in every run. The error includes both TLS endpoints, so it bounds the router's part from above.

A plain 1-byte TCP echo between two sites 12 ms apart, 300 samples in each of 3 runs on a machine with a load average of 60 to 70, had an error of 0.85, 0.62 and 0.62 ms at p50, and 3.6, 3.6 and 4.5 ms at p99.

With a load average of 400 to 700 from other work, p50 rose to 7–94 ms at 10,000 requests/s and above. A latency measured on a saturated machine says nothing about the topology.

Not tried: a fixed tick, which would batch wake-ups at low rates and add up to one tick of error.

## Link caps

The router computes each packet's serialization time, instead of a tbf queue on each device. The clients of all sites share the host's device, and a site's device also carries traffic to its own clients, so tbf would cap the wrong packets. One TCP stream under a cap of 100 Mbit/s carried 99.8, 99.9 and 99.9 Mbit/s.

## Addresses

Private addresses such as 10.0.0.0/8 were rejected. They can collide with the user's network, and after `dev down` or a router crash, a client that redials sends them to the default route. Each cluster instead takes a /18 of 127.0.0.0/8. In namespace mode, /24 routes in the `local` table and `route_localnet` on the TUN devices override the loopback route. The devices are not persistent, so their routes vanish with the router.

One address per process gives fixed ports, the same plan in both modes, and partition rules that name only addresses. A client in the calling process selects a site by its source address, so the benchmark needs no process inside the namespaces.

## Partitions without root

| Option | Result |
|-|-|
| nftables in a user namespace | Rejected: the calling shell is outside the namespace and cannot reach the cluster. |
| A TCP proxy per node | Rejected: one more hop for every message, in the mode that must run on 2 cores. |
| A `net.Conn` wrapper | Written (f2c8d3d), then removed: the transport makes system calls on the descriptor and would bypass it. |
| **A gate in the transport's socket** | The dialing side suspends both directions while a file lists a partition. Without the file name in the configuration, it costs one nil check per read and write. |

The gate reads the file on demand, at most every 25 ms. Polling it from 600 idle processes would cost 24,000 wake-ups/s.
