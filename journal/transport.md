# Transport: CPU per message

## Problem

The target is about 400k requests/s over 120 node processes, with each gateway connected to every node. One connection then carries only a few hundred requests per second, so most flushes hold one frame. The prototype measured before this package needed 29 CPU-µs per unbatched call on one busy core, but 180–200 across 120 mostly idle processes. The difference is waking threads, not encryption or copying.

## Method

`BenchmarkFanOut`: one client process, 120 server processes, loopback, open loop, 16 requests of 100 B per operation, replies of 1,400 B. Each variant is commit 9bfcc94 with the one edit in its row. Variants ran alternately, 3 times each, for 1.25–1.5 s. The machine (32-vCPU EPYC guest) ran other jobs, at a load average of 5–7, so differences under about 15% are noise. Cells are minimum–maximum.

### 16,000 calls/s, mostly idle cores: CPU-µs per call

| Variant | Server, GOMAXPROCS 1 | Server, 2 | Client, 1 | Client, 2 |
|-|-|-|-|-|
| Chosen design | 82–94 | 90–99 | 46–49 | 60–64 |
| `syscall.Read` and `Write` (`descriptor_portable.go`) | 180–182 | 168–204 | 42–45 | 65–68 |
| Replies go through the flusher (`isCorked` never set) | 90–94 | 149–164 | 41–45 | 61–64 |
| `go s.flushBatch(false)` replaces the shared flusher | 79–91 | 86–95 | 44–46 | 56–60 |
| No `Gosched` in the flusher | 83–99 | 92–100 | 45–56 | 61–63 |

### 80,000 calls/s, all processes on 4 cores

| Variant | GOMAXPROCS | Client µs | Server µs | p50 ms | p99 ms |
|-|-|-|-|-|-|
| Chosen design | 1 | 9.9–10.4 | 16–19 | 10–14 | 34–42 |
| Goroutine per flush | 1 | 11.1–11.8 | 16–18 | 185–216 | 457–542 |
| Chosen design | 2 | 15–16 | 23–25 | 3.2–7.6 | 15–24 |
| Goroutine per flush | 2 | 16–18 | 22–25 | 1.2–3.3 | 8–15 |
| Chosen design, second series | 1 | 7.3–7.7 | 11–12 | 12–20 | 34–54 |
| No `Gosched`, second series | 1 | 7.3–7.7 | 11–12 | 22–28 | 62–79 |

## Choices

- **Raw system calls halve the server's CPU.** The regular wrappers wake the runtime's monitor thread when the process was idle. The descriptors are non-blocking, so the wrappers are unnecessary. Race builds keep them, because the detector takes its ordering from them.
- **The reader writes its own replies** before its next read. This saves 40% of the server's CPU with GOMAXPROCS 2, where a handoff wakes a second thread, and nothing with GOMAXPROCS 1. It needs writes that never block: TLS records go to memory, and a goroutine starts only when the kernel's buffer is full.
- **One shared flusher.** Wrong guess: I expected it to save CPU at low load. It does not, and with GOMAXPROCS 2 a goroutine per flush has the lower latency. It stays because it holds p50 at 10–14 ms instead of about 200 when a single core is saturated, which is the worse failure.
- **`Gosched` before a flush** was meant to enlarge batches. It saves no CPU here, where one goroutine sends everything, but latency at saturation was lower in all 3 pairs of runs.
- **Background traffic has its own connection.** A priority queue cannot reorder bytes that are already in the kernel. Not measured against an alternative.
- **No timer per call and no buffer per idle connection.** One monitor per pool scans the sessions every 50 ms, or every 500 ms if nothing is outstanding. An idle connection holds 32 KiB for both sides.

With both sides on one core, a call costs 21–28, 6–10 and 4–5 µs at batch sizes 1, 4 and 16; the prototype's bare frames cost 29, 8.6 and 4.1. A `perf` profile of the 16,000 calls/s run, including its set-up, has 67% of samples in the kernel, led by wake-ups and task switches. The remaining gain is in sending fewer packets. Delaying flushes to enlarge batches would trade latency for that; it was not tried.

## Failure detection

Measured with one server process in a private network namespace, 3 runs each:

| Fault | `IsReachable` false | Calls fail | Reachable after recovery |
|-|-|-|-|
| SIGSTOP, then SIGCONT | 253–255 ms | 3.13 s | 3–4 ms |
| All packets dropped, then restored | 253–255 ms | 3.12–3.13 s | 297–900 ms |

An overdue ping does not fail sends. A CPU burst on a healthy node can also cause 250 ms of silence, and rejecting its writes would turn overload into errors. The ping's timeout counts monitor checks, not elapsed time, so a paused client does not suspect every node when it resumes.

## Seeded bugs

Each of these edits, made in a copy, fails a test: no check of the node's name, no check of the incarnation, no verification of the client's certificate, no progress frames, no backpressure, client queue before control queue, no ping after notifications, and no flush in `Pool.Close`.
