# Making CI independent of the machine's load

**Problem.** Three of six submissions failed CI after a local pass. `go test ./...` started up to 23 clusters of 40 or more nodes beside Spin and the simulation, and every cluster had production timeouts (a dial of 1 s, a ping of 150 ms) on real time. Starvation therefore looked like a fault. Three scripts had gained retries to hide that.

## Options

|Option|Result|
|-|-|
|Longer timeouts in tests|Rejected. The tests would no longer run the product's settings, and no timeout is long enough|
|Retry a failed test|Rejected. It hides real bugs|
|**Virtual time for clusters in one process**|Chosen; see below|
|**One CPU budget across processes** for the rest|Chosen. One lock file for each CPU, so runs with disjoint affinities do not wait for each other|
|Models and mutations at idle priority beside the tests|Rejected. With the kernel's autogroups a priority counts only inside one session, and on busy cores idle jobs starve: a search of under a minute exceeded 10 minutes. They have a phase of their own|

## Virtual time

`tcp` routes registered prefixes to a network in memory, so no configuration of a node or client changed. The connection implements `syscall.RawConn`, so the transport's buffering and partition gate are the production code. Bytes arrive at the next millisecond. Without a delay, a closed-loop load would never let the clock advance.

`TestRackLossUnderLoad` passed at the first attempt. Of 136 converted tests, these needed more:

|Symptom|Cause|Fix|
|-|-|-|
|Each test that restarts a node hung|A node held a `sync.Once` during a call, and a wait for a mutex stops a bubble's clock|`timing.Once`|
|A test used 69 CPU-s, 58% of it in `readDisks`|`waitUntil` throttled a check by its duration, which is 0 in a bubble|It also waits a tenth of the time so far: 26 CPU-s|
|"Blocked goroutines remain"|The fixture never stopped the nodes of a removed group|It stops every node|
|Three tests panicked|A bubble forbids `t.Run`|One cluster for each case, at about 5 CPU-s each|
|One handed-off stripe never returned, in 2 of 56 runs of one test|A write at the instant of a due delivery arrived without a delay. The worker then measured a round trip of 0, took it for unknown, and never polled that node. The first guesses, a cancelled refresh and the check of the copies, were wrong|A write first completes a due delivery|
|`ThreadSanitizer: CHECK failed`|The message of Go issue 78156|Under `-race` these clusters keep sockets, one at a time|

The converted tests passed at a load average of 200 on 32 cores. Without the limit on descriptors, the three shard processes became unnecessary.

## The disk

The CPU budget did not suffice. In a run on a slow host, whose clusters took 550 s instead of 257, `TestRollingUpgradeRefusesNoRequest` had one indeterminate put in 1,140 operations. In 10 copies at once, beside the race detector, puts took 2 s before any node was drained, and many then exceeded their 5 s. A sync took 490 ms, and the host withheld 48% of the CPU time. The failed run's own cause was not captured, so a slow disk is an inference. That test also drains to the exact write quorum, which leaves no slack for a stalled node. The clusters now keep their files in memory. No test observed a real sync: SIGKILL keeps the page cache.

## Mutations

Three of the 28 no longer matched the source, and CI ran only two. With the patterns repaired, random seeds caught 26: one only at seed 793, and the others within 175 seeds. "Count a lost group as a donor" survived all 1,500 seeds. "Inherit from donors with the old map" survived a starved search of 10 minutes and every unit test of `catchup`, so nothing was known to test that rule. These three now name a directed test.

## Cost

On 32 cores with a warm build cache: linters, 28 mutations and all models 145 s; unit tests 63 s; simulations 60 s; clusters 280 s; release check 67 s; race detector 256 s before its clusters. The models had taken one core each for their whole list of runs.

## One process for each cluster test

The cluster tests spent 38% of their CPU time in the kernel. `perf` on three of them in one process of 32 threads showed 31% in page table locks and 16% in TLB shootdowns, on a virtual machine whose page faults are slow. Single runs on a busy machine:

|Setting|User, s|System, s|
|-|-|-|
|32 threads|49|161|
|`GODEBUG=madvdontneed=0`|50|32|
|`GOMAXPROCS=4`|50, 41|9, 6|

So `scripts/isolate-tests` starts one process for each test, and `cputest` sets its threads to its reservation. Fixed shards were not tried, because the lock files already balance the load. A panic now also ends only one test.

## One thread under the race detector

`ThreadSanitizer: CHECK failed` also ended the unit tests of `signedset` once. In `runtime/time.go`, all timers of a bubble share one race context, and `maybeRunChan` uses it from the calling thread, so two threads can use it at once (by reading; no minimal reproduction). The unit tests now run with `-cpu 1`, each in its own process. The detector follows happens-before, so it needs no parallel execution, but it sees fewer interleavings.

## A host at half the speed

CI failed on a00eb62a after 2,915 s, although it had passed in 1,506 s elsewhere. Both failed tests used real time.

|Test|Symptom|Change|
|-|-|-|
|`TestRewriteOrDeleteDuringRepair`, race detector|A put timed out|The race detector crashes only if two threads fire timers of one bubble. With one thread for each cluster, these tests keep virtual time. The four take 59 to 111 s side by side instead of 305 s in turn, and now run beside the mutations|
|`bench_repair.txtar`|26 writes never committed; quiet reads took 28 ms|The generator never began a second attempt. By reading, a write that had given its spares to slow members had none for the dead one. That failure was not reproduced|

Pausing two random members for 0.5 s at a time showed a second dependence on speed: slow members kept 1 to 5 items that no record names, so the exact count of items never matched. The count now allows for the stores that the generator has abandoned. A wrong guess on the way: a stack dump with 3,800 goroutines in the garbage collector looked like a hang of the runtime. The process had received 45 s of CPU time in 15 minutes.

The kernel's autogroup scheduler explains that starvation. Each node has its own session, and so an equal share of the CPUs, while a test's driver shares one with all other tests. Four copies of the script on 4 cores left each driver 3% of a core, too little for 300 handshakes within their timeout, and none of the four finished.

Clusters on real time had also shared the machine with those on virtual time, which use every CPU that they reserve. Each cluster test now declares its clock. The virtual ones run beside the simulations, which had left most CPUs idle, and the real ones afterwards: 189 and 180 s, against 147 and 375 s for the former two phases.

Two further tests depended on chance:

- A move test expected a proof although it had killed a group. The audit ignores a removed group that nobody has used, and in up to 4 of 12 runs this one had already sent a message. The test now uses the group first, and expects the exact gap.
- 30 seeds of `TestSoftDeletion` had 2 soft deletions during moves, and none after an unrelated change. A search now continues for up to 5 times its seeds until each expected event has occurred.
