# Earlier benchmarks

The manual has [only the figures of the current code](../docs/benchmarks.md). These were on its pages before. Each describes the commit that it names, or else an earlier one, and many come from overloaded machines.

## Main job

### Rack loss on one machine

120 nodes in 12 delayed sites share 32 AMD EPYC vCPUs, with 100,000 secrets and 4,800 operations a second. The floors are 43 ms for reads and 234 ms for writes. Cells list three alternating runs.

|Measure|`1b9b2186`, which retains 3 versions|`a00eb62a`, which retains 1|
|-|-|-|
|Read p99, quiet, ms|52.0, 49.0, 49.7|57.0, 57.4, 54.6|
|**Read p99, in repair, ms**|**60.7, 50.6, 50.7**|62.2, 59.7, 54.6|
|Write p99, quiet, ms|297, 282, 289|308, 303, 309|
|Write p99, in repair, ms|343, 287, 288|304, 299, 303|
|Repaired items|26,100 to 26,200|22,600 to 22,900|
|Repair, s|7.9, 7.5, 7.7|7.4, 7.1, 6.8|
|Failed requests and wrong answers|0, 0, 0|0, 0, 0|
|Steal time, vCPU-seconds|15, 1, 0|13, 14, 2|
|Capacity in a closed loop, operations a second|13,853, 14,905, 16,220|11,574, 11,855, 12,568|

**The read p99 in repair misses its targets of 52 ms and 1.05 × quiet in the first run,** and meets both in the others. Latency follows the steal time. The write p99 misses 1.15 × floor (269 ms) in every run, and the capacity misses 24,000.

Most of a quiet read's excess over its floor is [waiting for a CPU](read-tail.md). Only `1b9b2186` pins the gateways of a local cluster, so part of its gain is the testbed's. A run this short sees no deferred erasure of overwritten items.

The table is from `100000 kill:4800:0 none:0:0`. This runs more faults and rates:

```sh
sudo scripts/rack-loss-benchmark "$PWD/bin/sharevault" /var/tmp/benchmark 500000 \
	kill:2000:0 kill:2000:0.99 kill:5000:0 kill:5000:0.99 pause:5000:0 stall:5000:0 none:0:0
```

### Rack loss at 62b1c3ef and 55ce7038

The same cluster, with a generator that bounds its dials.

|Figure, with only `kill:4800:0`|`31f0b09`, the baseline|`62b1c3ef`|Target|
|-|-|-|-|
|Read p99, quiet, ms|8,835, 5,564, 6,991|59.9, 49.3, 48.5||
|**Read p99 in the repair, ms**|10,950, 6,393, 8,151|**55.3, 49.5, 50.0**|52, **missed** in one run|
|The same, against quiet||0.92, 1.00, 1.03|1.05|
|Write p99 in the repair, ms|10,946, 7,014, 8,214|314, 293, 281|269, **missed**|
|Repair, s|13.6, 12.4, 8.7|7.9, 7.7, 7.5||
|Failed requests|35,840, 9,802, 8,196|0, 0, 0|0|
|Steal time, vCPU-s|8, 2, 0|10, 1, 1||

The baseline cannot serve this rate, so its latency is queueing; [at 1,200 a second](baseline.md) its read p99 in a repair was 55 to 85 ms. Each commit uses its own generator and local cluster, and only the newer ones pin gateways to CPUs. That made a difference of at most 2 ms: in a second loss on each cluster of `62b1c3ef`, with unpinned gateways, the read p99 in the repair was 55.7, 51.5 and 49.6 ms.

Three more runs of that code, with 61, 7 and 2 s of steal time, had a read p99 in the repair of **66.3, 54.1 and 52.1 ms**, and a capacity of 10,775, 15,241 and 15,378 operations a second. Alternating with them, `55ce7038` had 70.3, 58.0 and 49.6 ms, and 10,130, 14,530 and 15,845.

The series against the previous release had more steal time, and missed 52 ms in every run:

|Figure|`4434d3a`|`55ce7038`|Target|
|-|-|-|-|
|Read p99, quiet, ms|1,157, 1,768, 178|108, 57.7, 51.6||
|Read p99 in the repair, ms|6,245, 1,062, 204|63.6, 58.7, 59.3|52, **missed**|
|The same, against quiet|5.4, 0.60, 1.15|0.59, 1.02, 1.15|1.05, **missed** in one run|
|Write p99 in the repair, ms|6,651, 2,108, 596|335, 303, 338|269, **missed**|
|Repair, s|20.8, 16.7, 11.5|7.8, 7.9, 7.9||
|Failed requests|4,265, 0, 0|0, 0, 0|0|
|Steal time, vCPU-s|121, 91, 1|58, 2, 7||
|Capacity in a closed loop, operations a second|7,007, 5,488, 7,598|8,914, 13,711, 12,390|24,000, **missed**|
|Steal time there, vCPU-s|32, 64, 3|71, 0, 6||
|Read p99 in a repair at 12,000 a second, ms|Not run|8,519, 479, 5,000|60, **missed**|
|Failed requests there||200,706, 0, 17,913|0, **missed**|

A [profile of an earlier commit](read-tail.md) explains the misses:

- **Latency.** 120 nodes, 12 gateways, the network emulation and the generator share the vCPUs. A node handles a read in 0.02 ms, and the rest of the excess over the floor is mostly waiting for a CPU. A write also waits for syncs of the one disk.
- **Capacity.** At saturation an operation costs 2,190 µs of CPU time, and 24,000 a second would allow 1,330. Without any cost for sockets, wake-ups, transport or TLS in nodes and gateways, 1,450 would remain.
- **12,000 a second** is about the capacity, so requests queue even before the fault. In the first run, with 105 s of steal time, only 1,522 a second were served. A failed request counts as 5 s.

### Dead and slow members

60 nodes in 6 sites each have a virtual machine with 2 AMD EPYC vCPUs, on shared hosts. Each site has a gateway and a [load generator](../docs/load-testing.md) on 8 vCPUs. The round trips are those of the first two sites of each region of the [reference topology](../topologies/reference.json), and the placement is uniform. The load is open loop, at the design rate for each node: 2,400 operations a second, 5 reads to 1 write, on 600,000 secrets of 256 B to 4 KB. The floors of p50 and p99 are 24 and 49 ms for reads, and 102 and 146 ms for writes.

Each run applies the faults in turn, most for 15 s, and each figure includes the onset. Cells list three runs in milliseconds, of `d1988aa` with its collector and renewal, alternating with the previous release. No request failed, no answer was wrong, and the audit was proved.

|Condition|Read p99|Before|Write p99|Before|Target|
|-|-|-|-|-|-|
|Quiet|52, 51, 53|54, 56, 58|163, 163, 165|186, 196, 213|56; writes 168|
|Quiet, p50|30, 28, 31|30, 30, 30|115, 113, 116|127, 135, 133|29; writes 117|
|**A rack (one node) is cut off, during its repair**|**60, 78, 61**|68, 68, 68|168, 240, 168|190, 206, 205|1.05 × quiet|
|The same, worst second|64, 106, 65|76, 111, 122|||1.25 × quiet|
|A node answers 40 ms late|51, 52, 52|84, 85, 90|163, 161, 166|202, 204, 224|1.1 × quiet|
|A node loses 5% of its packets|53, 52, 53|67, 75, 67|164, 163, 169|199, 218, 206|1.1 × quiet|
|Both, in one group|57, 55, 55|85, 86, 86|172, 169, 168|207, 215, 210|1.1 × quiet|
|Three disks have 50 IOPS|53, 51, 52|376, 588, 101|200, 161, 174|1,075, 1,121, 1,083|1.1 ×; writes 1.25 ×|
|A node pauses for 40 ms every 240|54, 52, 53|68, 76, 60|166, 161, 163|210, 231, 198|1.1 × quiet|
|A node runs for 5 ms of every 20|52, 53, 54|70, 90, 59|168, 163, 170|233, 287, 204|1.1 × quiet|
|A site has 200 ms more delay and 2% loss; other sites' clients, after 3 s|77, 74, 78|583, 593, 575|197, 190, 199|896, 894, 866|85; writes 182|
|Quiet, Zipf 0.99|68, 78, 68|73, 83, 75|276, 308, 287|302, 321, 302|78|

The repair of 280,000 items took 46, 45 and 40 s from the cut, against 39, 36 and 36 s before. A machine failed during the first earlier run, which affects its rows for the node with little CPU, both faults and the site. The second Zipf run overlapped the repair of that machine.

**The rack misses its target.** Repair raises the members of its group from 33% to 80% of their CPU time, half of it in the test network, and the p99 of their single replies from 5 to 16 ms. In the second run, one gateway was slow for all its requests; the cause is unknown. Writes beside a slow site and the read p50 also miss theirs.

With the [placement by distance](../docs/reference/placement.md), whose read floor is 39 ms, the read p99 was 45, 46 and 48 ms with a late node, and 57 ms in one rack repair. Without degraded reads, the first was 68 ms in each run.

On one machine, `dev slow` applies the [same faults](../docs/guide/try.md#slow-targets).

### Throughput against Vault

On a shared virtual machine with one disk, the servers have 16 AMD EPYC vCPUs and the generator the other 16. The default cluster of 5 sites, with its gateways, alternates with HashiCorp Vault 2.0.1 on 3 Raft nodes, tuned as the script describes. Cells list operations a second in three runs of 6 s on 50,000 secrets, with 1,024 workers and the generator of `e8473f62`. That commit retains 3 versions, and the others 1. No request failed, and no answer was wrong.

```sh
SECRET_COUNT=50000 DURATION=6s scripts/vault-comparison "$PWD/bin/sharevault" sharevault /var/tmp/a 0-15 16-31 1024
SECRET_COUNT=50000 DURATION=6s scripts/vault-comparison "$PWD/bin/sharevault" "$(command -v vault)" /var/tmp/b 0-15 16-31 1024
```

|Workload|`e8473f62`|`4434d3a`|Vault|Ratio of medians to Vault|Target|
|-|-|-|-|-|-|
|5 reads to 1 write|14,594, 16,372, 16,908|4,775, 4,747, 4,768|8,435, 8,911, 8,564|1.9|3|
|Reads|34,034, 37,447, 38,340|17,746, 15,009, 11,915|36,616, 37,897, 37,492|1.0|2|
|Writes|4,078, 4,349, 4,411|1,872, 1,729, 1,856|1,675, 1,754, 1,833|2.5|4|

**Each workload misses its target.** A read costs about 380 µs of CPU time and a write 3,600. A read involves 8 nodes, while Vault answers from one cache. [Profile and roofline](read-tail.md)

In a later series, the mix served 15,862, 16,467 and 17,047 a second at `a6f04212`, 5,398, 6,040 and 5,187 at `4434d3a`, and 11,120, 12,453 and 12,325 in Vault. In that series `4434d3a` served 18,860, 22,277 and 18,574 reads, and 1,759, 2,052 and 2,058 writes, so `a6f04212` was 2.2 and 2.4 times as fast, against targets of 1.5 and 2.

### Overload

An open loop offers a multiple of the capacity to the cluster of 5 sites for 8 s over HTTP/1.1, with timeouts of 2 s and 2 retries, and then half of the capacity. The capacity is that of 1,024 workers, 2,000 to 2,800 operations a second, on an AMD EPYC virtual machine with the data in memory. The targets are to serve 90% of it, to refuse within 100 ms, to be normal 3 s afterwards, and to spend no redundancy.

```sh
SECRET_COUNT=2000 DURATION=8s scripts/overload-benchmark "$PWD/bin/sharevault" /dev/shm/c 0-3 4-10 2 8
```

|Three runs, from 3 s on|2 ×, 4 shared vCPUs|8 ×, 4 shared vCPUs|8 ×, 3 vCPUs for nodes and 4 for gateways|
|-|-|-|-|
|Served|126, 119, 159%|77, 120, 131%|235, 216, 338%|
|Writes served|73, 45, 133%|27, 77, 53%|72, 67, 118%|
|Time until a read fails in the worst second, p50, ms|150, 138, 139|205, 94, 122|143, 367, 109|
|The same, p99|2,001, 2,000, 2,001|1,241, 1,150, 1,248|1,197, 1,514, 848|
|Failures from 3 s after the overload|0|0|0|
|Items rebuilt, without a fault|0, 78, 432|24, 9, 42|1,749, 594, 873|

Reads get more than their usual part and are cheaper, so the total can exceed 100%. The generator ran up to 343 ms late at its p99, and [limits its dials](../docs/load-testing.md#what-is-measured), so part of the excess never reached a gateway. **Only the recovery meets its target in every run.** At 8 times the capacity, refusals need 3 to 6 times a gateway's CPU time for the served requests. Over HTTP/2, single runs then fell to 14% in their worst second, with almost no writes. [Causes, variants and earlier figures](cost-of-refusals.md)

## Repair

### A dead member

Commit `a6d6a4a` with default settings, and `--scenarios death --processors 4 --quiet-duration 8s`. One otherwise idle virtual machine with 32 AMD EPYC vCPUs runs all 10 nodes and the load, over loopback. The stores are in tmpfs, so a sync costs nothing and no read misses the page cache.

|Figure|A full node, three runs|Target|4 times the size, one run of `fe650f2`|
|-|-|-|-|
|Items|1.86M||7.46M|
|Until the first item is rebuilt, s|2.8, 2.9, 2.9||2.9|
|Until the last, s|**24.8, 24.9, 24.9**|30|77.6|
|Until the group is healthy, s|26.8, 27.0, 27.0||85.4|
|CPU of the group for each item, without the load, µs|100, 96, 103|70, **missed**|100|
|Repair bytes for each item|1,319, 1,323, 1,321|1,400|1,323|
|Read p99 before the fault, ms|2.3, 2.3, 2.3||2.0|
|Read p99 from the first item to the last, ms|6.9, 3.8, 4.2|2.4, **missed**|5.8|
|Read p99 from the fault on, ms|82, 9.3, 8.3||7.3|
|Write p99 before the fault; from it on, ms|3.9, 4.9, 4.8; 169, 32, 77||3.9; 26|
|Reads that need a third site|0, 1, 4 of 18,000|0|1 of 57,000|
|Live bytes of a node before the fault|1.75 GB|1.8 GB|7.0 GB|
|Peak memory of any node, MiB|389, 386, 388|350, **missed**|1,108|
|Wrong shares; discarded sums|0; 0|0|0; 0|

- The default budget sets these times. At 10 times the size they extrapolate to 190 s, against a target of 240 s.
- Each group has its own nodes and budget, so the 5 groups of a lost rack repair independently.
- A replacement was measured only with 150,000 secrets on 6 shared vCPUs, in one run each: `replace` moved 1,160 B for each item, and `refill` 2,750, so the same budget takes about twice as long for a refill.

|Miss|Roofline|Where the rest goes|
|-|-|-|
|CPU|[38 µs](repair-30-seconds.md#roofline)|No function has over 5% of the profile, apart from system calls. With `--processors 1`, commit `32792ce` took 73 µs|
|Read p99|0.9 ms above quiet at a twelfth of the pace, in one run: 4 in 10 reads are degraded|About 1 ms from the bursts of the steps. The target is for a client, whose p99 is [mostly distance](../docs/benchmarks.md)|
|Memory|285 MiB, calculated: index 130, bindings 52, record digests and summaries 46, vacancies 9, read cache 16, program and stacks 32|The heap may grow by 36 MiB between collections. The rest is buffers and fragmentation|

[Benchmarks](../docs/benchmarks.md) has the latency that clients see, and [the scale benchmarks](../docs/benchmarks-scale.md) an earlier commit on separate machines.

### Restart of a full node

`--scenarios restart` in the same setting, in one run. A restart causes two epochs, whose scans read only the sections that some member [reports as incomplete](../docs/reference/repair.md#finding-lost-items).

|Figure|Measured|
|-|-|
|Until the node serves|3.5 s, against a `repair_delay` of 10.7 s|
|Until the group is healthy|6.2 s|
|Items rebuilt|699, about as many as the writes that the node missed|
|Repair traffic|296 MB|

### Retained versions

`--secrets 667000 --versions 3`, a quarter of a full node, in the same setting. One run each; `death` has the budget of a full node, `--budget 121000000`.

|Figure|Measured|A full node, extrapolated|
|-|-|-|
|Until a third of the items are rebuilt, which are those of the latest versions|8.6 s|26 s|
|Until all 1.39M are|19.3 s|69 s|
|CPU and repair bytes for each item|88 µs, 1,324 B||
|Read p99 before the fault; from the first item to the last|2.1; 4.0 ms||
|Live bytes of a node|0.99 GB|4.0 GB|
|Until a restarted node serves|2.5 s, against a `repair_delay` of 5.3 s|At most 10 s, against 21|

### Figures of earlier commits

These precede compact items, which have a quarter of the bytes, and have not been measured again.

|Case|Setting|Measured|
|-|-|-|
|A full node onto a replacement|`e9de97f`, the same machine, one run|71 s, of which catch-up 14 s|
|140,000 items onto spares, with the segments in the page cache|`--secrets 200000 --scenarios kill --processors 1 --budget 100000000000 --read-rate 20 --write-rate 5`, on one virtual disk and 18 shared vCPUs|5.3, 6.5, 6.8 s|
|The same, outside the page cache||7.2, 9.9, 7.1 s|
|Rate onto spares within a budget of 50 MB/s|`--secrets 100000 --budget 50000000 --processors 2 --read-rate 20 --write-rate 5`, on 18 shared vCPUs|47, 43, 47 MB/s; highest second 53, 51, 51|
|The same, onto a replacement||38, 35, 45 MB/s; highest second 45, 48, 49|

A cap on the site's link does not affect repair, which sends no byte over it:

```sh
sharevault dev up --netns --sites 5 --link-mbit 100
sharevault bench --secrets 20000 --rate 300 --zipf 0 --duration 15s --kill node:0/0/0 --wipe
```

This rebuilt 10,446 items in 5.8 s, 2 s of it the delay, and no request failed. Repair moved 68 MB inside the site. Over the whole run, the site's nodes sent 1.0 MB to other sites' nodes, and those of the other sites 1.0 to 1.2 MB.

## Storage benchmarks

Unless a section says otherwise: 16 cores of a 32-core AMD EPYC virtual machine, a virtio disk, ext4, Go 1.26, and ranges of 3 runs. Other work shared the cores and the disk, at load averages of 17 to 89.

A full node has 2.67 million register records and 1.87 million compact items, of secrets of 256 B to 4 KB under paths of 45 bytes. A dense node has 10 times as many.

### Start and memory

    taskset -c 0-3 go test ./internal/storage/replica -run '^$' -bench Start -benchtime 1x \
        -replica.records 2670000 -replica.directory DIRECTORY [-replica.bindings]

The first run loads `DIRECTORY` with 15% of garbage, and each run evicts it from the page cache. The process holds the store and the replica, but no connections, read cache, listing or repair state, and the times exclude the catch-up from peers. A node serves during the item scan. [Repair benchmarks](../docs/benchmarks-repair.md) has the restart of a whole node.

The process had **4 cores** of a machine at load averages of 16 to over 100, and the store was on a memory file system.

|Store|Until it can serve|Item scan|Peak resident memory|
|-|-|-|-|
|Full node, two runs|3.4 s, 11–12 CPU-s|2.0 s|283–290 MiB|
|Target|5 s||350 MiB for the whole node|
|Dense node, 18.4 GB live|34.8, 36.4, 41.6 s, 128–137 CPU-s; **missed**|17 s|1,803–1,813 MiB|
|Target|20 s||2,048 MiB for the whole node|

A start decrypts, decodes and indexes every record, so 4 cores need at least 32 s for a dense node. The target needs 7 cores, or digests that are saved instead of recomputed. Its `repair_delay` is 107 s, so a restart still uses no spare. Bindings for each item, as after a repair in the group, add 75 MiB to a full node. A dense one would then exceed its memory target, by extrapolation.

### Disk use

    go test ./internal/storage/replica -run '^$' -bench Overwrite -benchtime 5000000x \
        -replica.rate 25000 -replica.records 4500000 -replica.directory DIRECTORY

One run on a memory file system, with uniform keys and 60 times a node's part of the reference workload's writes. That store has the lowest [garbage limit](../docs/reference/storage.md#limits), 17%.

|Measurement|Result|Target|
|-|-|-|
|Live bytes of a full node, from the start benchmark|1.84 GB; **missed**|1.8 GB|
|The same once every secret has had 4 puts, calculated|2.0 GB||
|Largest disk use / live bytes|1.30||
|Bytes that compaction copies per write|3,208||
|Compaction and erasure of a node at the reference rate, calculated|74 + 80 GB a day|200|
|The same on a dense node with its 2,090 refreshes a second, calculated|113 + 122 GB a day|200 for compaction|
|The same at 5 times the reference rate, calculated|409 + 442 GB a day; **missed**||
|CPU-µs per write, with compaction|74||

Each byte of the mean path adds 2.7 MB to a full node.

### Get, put and commit

    GOMAXPROCS=2 go test ./internal/storage/store -run '^$' -bench 'Put|Get' -benchtime 300ms

|Operation|µs|
|-|-|
|Get from the page cache, 200 B / 1,700 B|1.7–2.0 / 3.4–4.7|
|Put of 1,700 B, at 1 / 16 / 256 records per sync|350–520 / 30–44 / 8–12|

A read of a random record and its share takes 9.0 CPU-µs on a full node, from the page cache. With 50,000 records it takes 1.3, from the read cache. One run each:

    taskset -c 0 go test ./internal/storage/replica -run '^$' -bench Read -benchtime 1000000x \
        -replica.records 2670000 -replica.directory DIRECTORY

Many stores on one disk:

    go test ./internal/storage/store -run '^$' -bench ManyProcesses -benchtime 1x -store.processes 120 -store.rate 200

Each process has one processor and a timer slack of 0.5 ms. Half of the votes carry an item. Cores include the load generator's timers and the kernel's worker threads.

|Processes × votes a second|Syncs a second|Wait for durability, p50, ms|p99, ms|Cores|
|-|-|-|-|-|
|120 × 200|10,600–15,500|2.4–5.0|10–49|3.6–3.9|
|50 × 3,000|5,100–8,000|4.1–6.6|12–110|2.5–3.7|

### Audit

    go test ./internal/audit -run '^$' -bench Run -benchtime 1x -count 3 -audit.scale 1

The logs and shards are in memory. The target is 1 million records a second.

|Logs|Scale|Records|Seconds|Million records a second|
|-|-|-|-|-|
|Items, and one repair of each write|1|2.5 million|0.71–0.82|3.1–3.5|
||10|25 million|6.3–10|2.5–4.0|
|Only repair contributions and sums, in 4 chains|1|0.7 million|0.62–0.71|**0.98–1.13**|
||10|7 million|7.6–17|0.42–0.93|
|Only items, half of them in one client chain|1|2.2 million|0.84–2.9|0.79–2.7|
|Only messages|1|10 million|0.17–0.45|22–57|

The first and third rows ran at a load average of about 20, and the others at up to 89. Logs of only repairs miss the target at scale 10 under that load.

## Interface benchmarks

The latency of one operation at a time through the library, HTTP and the CLI. Each iteration takes a new path through put, get, check-and-set, get, delete and get, and verifies every version and value. The library and HTTP clients keep their connections; the CLI starts a process for each operation.

Hardware: 16 of the 32 AMD EPYC vCPUs of a virtual machine. **Other work overloaded those cores (load average 85 to 150), so the figures include much waiting for a CPU and the disk.** The same CLI put took 61 ms in one run and 190 ms in another. Each cell is the range of the medians of 3 runs of 9 iterations, in milliseconds.

```sh
go build -o bin/sharevault ./cmd/sharevault
go test -c -o bin/bench.test ./internal/testbed/bench
bin/sharevault dev up --dir /tmp/cluster    # as root, add --sites 12 --netns for delays
bin/bench.test -test.run '^$' -test.bench Interfaces -test.benchtime 9x -cluster /tmp/cluster -binary bin/sharevault
COMMAND='bin/bench.test -test.run ^$ -test.bench Vault -test.benchtime 9x -vault vault' \
	scripts/vault-comparison bin/sharevault vault /tmp/vault 0-15 0-15
```

### Without delay

The default cluster of 50 nodes, and HashiCorp Vault 2.0.1 with 3 Raft nodes, on one virtual disk. Vault's delete only marks a version.

|Interface|Size|Get|Put|Check-and-set|Delete|
|-|-|-|-|-|-|
|Library|256 B|1.7–3.4|18–39|19–36|17–29|
|Library|4 KB|1.8–5.4|21–43|21–52|18–43|
|Library|64 KiB|2.9–11|34–77|29–89|18–41|
|HTTP|256 B|2.1–5.1|18–41|21–48|18–36|
|HTTP|4 KB|2.9–5.7|19–39|23–40|18–30|
|HTTP|64 KiB|7.0–9.5|35–46|41–51|21–30|
|Vault, HTTP|256 B|1.3–2.6|15–26|20–35|7.3–13|
|Vault, HTTP|4 KB|1.8–2.1|18–21|24–28|7.9–11|
|Vault, HTTP|64 KiB|4.1–6.7|18–36|32–48|8.5–14|
|CLI|256 B|51–79|158–233|156–204|75–217|
|CLI|4 KB|48–69|130–210|163–222|172–200|
|CLI|64 KiB|61–82|211–321|235–245|174–220|
|Vault, CLI|256 B|201–338|211–313|220–371|234–337|
|Vault, CLI|4 KB|188–513|261–459|209–465|204–351|
|Vault, CLI|64 KiB|218–375|227–418|230–403|200–372|

### Across 12 sites

120 nodes with the [reference topology](../topologies/reference.json) and the client in site 0, at its western edge. The cluster directory is in memory, so fsync costs nothing here. Each run draws new paths, so its floors differ.

The read floor is the round trip to the second-nearest primary site; the put floor is that to the farthest plus that to the third-nearest. A delete stores no item and can end sooner. The CLI's floors add two round trips, for TCP and TLS, to the farthest site that it waits for.

|Interface|Size|Get|Read floor|Put|Check-and-set|Delete|Put floor|
|-|-|-|-|-|-|-|-|
|Library|256 B|44–48|39|128–161|138–162|112–148|119–146|
|Library|4 KB|25–45|15–39|147–161|145–157|111–147|127–147|
|Library|64 KiB|51–56|39–43|159–172|161–194|117–147|127–146|
|HTTP|256 B|19–53|15–49|137–154|130–156|109–146|118–146|
|HTTP|4 KB|23–50|15–43|144–160|142–144|110–119|127–129|
|HTTP|64 KiB|24–25|15|139–166|141–158|101–130|117–127|
|CLI|256 B|192–272|45–147|419–475|424–439|349–428|275–302|
|CLI|4 KB|87–260|36–129|428–444|415–438|376–392|283–285|
|CLI|64 KiB|175–324|45–129|442–479|418–480|356–438|283–285|

A CLI get makes 16 handshakes and a write 40 or more, so a script with many operations is faster through a gateway or `import`.

The emulation's MTU of 65,000 bytes hides TCP slow start. On a real network, a secret above about 14 KB costs further round trips on a new or idle connection; `net.ipv4.tcp_slow_start_after_idle=0` on clients, gateways and nodes avoids them on an idle one.

### Other commands

One run each under `time`, on the default cluster in memory, in seconds. The secrets have 16 to 1,400 bytes and lie in directories of very uneven size.

|Command|200 secrets|5,000|20,000|
|-|-|-|-|
|`import` of a CSV file|0.7|7.3|41|
|`export`|0.25||5.7|
|`list --recursive`|0.06||0.34|
|`list` of the top directory|0.05||0.06|
|`token create`|0.07||0.28|
|`status`|0.09||0.27|
|`recover --path`, from 50 disks|0.5|1.7||
|`recover --all`, from 50 disks|0.6|3.0||

`status` of 600 nodes uses 1.0 to 1.2 s of CPU. It took 0.6, 3.1 and 3.1 s; in the slower runs the nodes lacked CPU time and it reported them as unhealthy.

## Component benchmarks

The cost of single packages and operator tasks. Most were measured on shared machines, as each section states, so the figures include waiting for a CPU. [Benchmarks](../docs/benchmarks.md) has those of the whole system.

### Splitting and combining

Microseconds on one core of a shared AMD EPYC virtual machine with GFNI and SHA extensions, as the range of 3 runs of `go test -run '^$' -bench . -benchtime 200ms -cpu 1 ./internal/core/sharing`:

| Secret bytes | Split, with 28 digests | Combine | Repair contribution | Rebuild contribution |
|-|-|-|-|-|
| 256 | 19–25 | 1.9–2.8 | 3.0–5.9 | 13–22 |
| 1,400 | 47–57 | 3.3–4.5 | 3.7–6.9 | 15–24 |
| 4,096 | 109–132 | 6.1–7.8 | 5.0–7.6 | 20–35 |

### Transport

Requests have 100 bytes and replies 1,400. The hardware is a 32-vCPU AMD EPYC virtual machine that ran other work at the same time. The fan-out rows use one client process, 120 server processes and loopback; ranges span 3 to 6 runs of 1.25 to 1.5 s.

| Fan-out load | GOMAXPROCS | Client CPU-µs per call | Server CPU-µs per call | p50 ms |
|-|-|-|-|-|
| 16,000 calls/s, mostly idle cores | 1 | 46–49 | 82–94 | 1.7–1.8 |
| 16,000 calls/s, mostly idle cores | 2 | 60–64 | 90–99 | 1.0 |
| 80,000 calls/s on 4 cores | 1 | 7–10 | 11–19 | 10–20 |
| 80,000 calls/s on 4 cores | 2 | 15–16 | 23–25 | 3–8 |

With both sides on one core, a call takes 21–28 µs alone, 6–10 µs in a batch of 4 and 4–5 µs in a batch of 16. An idle connection holds 32 KiB of heap and stack, both sides summed.

```sh
GOMAXPROCS=1 go test ./internal/network/transport -run '^$' -bench FanOut -benchtime 24000x -request-rate 16000
GOMAXPROCS=1 taskset -c 0-3 go test ./internal/network/transport -run '^$' -bench FanOut -benchtime 100000x -request-rate 80000
go test ./internal/network/transport -run '^$' -bench Call -cpu 1
go test ./internal/network/transport -run '^$' -bench IdleConnection -benchtime 2000x
```

### Authorization at a node

The check of a message allocates nothing. On one core of an AMD EPYC virtual machine it takes 11 ns for a read with `read:*`, 0.18 µs for a read with three grants and 0.13 µs for an accept. These are the minima of 8 runs on an overloaded machine.

```sh
go test ./internal/server/node -run '^$' -bench AuthorizeMessage -benchtime 3000x -count 8
```

### Tokens and the access log

Ranges of 3 runs of `go test -run '^$' -bench 'VerifyToken|Append$' -benchtime 300ms -count 3 ./internal/gateway/token ./internal/gateway/accesslog`, at low priority on a busy AMD EPYC virtual machine:

|Step|Cost|
|-|-|
|Check of a known token|1.1–1.5 µs|
|One log record|7.2–7.9 µs and 269 bytes|

### Message log

CPU time on AMD EPYC, from `go test ./internal/storage/msglog -run '^$' -bench .`, with hashing of the blocks and items of 1,088 B:

| Operation | CPU time |
|-|-|
| Message | 39 to 46 ns |
| Share in a read reply, with its digest | 1.0 to 1.1 µs |
| Received item, with its digest and the copy in the store | 5.9 to 7.8 µs |
| The 28 items of a write at the client | 2.5 µs |
| One sync that no other write shares | 340 to 380 µs |

### Epoch changes

Simulated time until all expected members have the new view, over 100 seeds, with up to 1 ms per message and 1 to 5 ms per save:

```
go test ./internal/core/membership -run 'ConvergenceTime|IdleMessageRate' -v -seeds 100
```

| Event | Median | Maximum |
|-|-|-|
| Crash with connection reset | 54 ms | 58 ms |
| Silent crash | 665 ms | 756 ms |
| Partition into 7 and 3 | 693 ms | 789 ms |
| Heal of 2 to 10 components | 23 ms | 74 ms |
| Restart | 15 ms | 16 ms |

Real connections add the transport's redial delay, up to 300 ms, to a heal or restart. An idle member sends 9.3 messages a second.

On a 32-core AMD EPYC, `go test ./internal/cluster/epochs -run '^$' -bench .` measures 13 ms for a rekey of 10 members with real fsyncs and an in-memory network, and 3.1 µs to seal and open a 1.5 KiB piece.

### Listing

On 16 vCPUs of an AMD EPYC guest that were shared with other work, at a load average of 35 to 85:

|Measurement|Result|Command, after `go test -run '^$'`|
|-|-|-|
|Load of a full node's 2.67M paths, cold page cache|7.8 s|`./internal/storage/replica -bench PathIndex -replica.records 2670000`|
|Scan of 1,000 paths from a random position in them|0.40 ms|The same|
|Heap; files, for 2.67M random paths of 50 B|3.0 MiB; 101 MiB, and twice that during a full merge|`./internal/storage/pathindex -bench Create -pathindex.paths 2670000`|
|Cost to a node's write path per created secret|0.4–0.7 µs|The same|
|All of 4M paths in 60 groups, in one process without a network|123,000 paths/s, 216 calls per page of 10,000|`./internal/cluster/listing -bench ListAll -listing.paths 4000000 -benchtime 1x`|
|The same as 4M subdirectories|68,000 entries/s|The same|

On a local cluster of 50 nodes with 200,000 secrets, `sharevault list --recursive` takes 0.6 to 0.8 s. With two such listings in a loop, `sharevault bench --rate 500` has a read p99 of 6.8 to 12.4 ms, and without them 5.5 to 11.5 ms (3 alternating runs). No running cluster with millions of paths is measured.

### Import and export

With 200,000 secrets of 256 B, the default concurrency and `sharevault dev up --sites 5` in memory. The command and all 50 nodes ran on 16 vCPUs of an AMD EPYC guest that were shared with other work, at a load average of 45 to 85.

|Command|Time|Secrets per second|
|-|-|-|
|`import FILE --dry-run`, and the check before each import|5.8 s|34,000|
|`import FILE`, after that check|145 s|1,380|
|`import` of a backup whose secrets all exist, after that check|5.9 s|34,000|
|`export`, 3 runs|7.0, 10 and 24 s|8,300 to 29,000|

`scripts/backup-benchmark BINARY DIRECTORY SECRET_COUNT` uses secrets of 256 B to 4 KB. In these single runs, the command and 40 nodes in memory shared 3 vCPUs of that machine, at a load average of 90 to 230. Each cell has the elapsed seconds, the command's CPU seconds and the cluster's, which include about one idle core.

|Command|10,000 secrets|50,000 secrets|
|-|-|-|
|`export FILE`|1.7, 1.6, 2.5|6.7, 8.0, 9.7|
|`export DIRECTORY/` (30 and 151 MB)|4.6, 2.9, 7.5|13.7, 10.0, 19.8|
|An increment without changes (0.26 and 0.68 MB)|0.8, 0.3, 1.5|0.9, 0.3, 1.2|
|An increment of 9% (3 and 14 MB)|2.7, 0.8, 4.0|4.2, 1.9, 6.8|
|`import --check` of these three|1.2, 0.9, none|4.7, 4.0, none|
|Their restore to an empty cluster|33, 14, 61|151, 64, 233|

A node compares a key of a changed bucket in 2.1 to 2.4 µs (`go test -bench CompareCommits ./internal/cluster/listing`).

### Bulk jobs

With default settings, on 120 nodes in 12 delayed sites on one idle 32-core AMD EPYC, beside 2,400 requests a second. Ranges span 3 runs. The read p99 is the median of 3 s windows, and its ratio is to that of the same run without a job.

```sh
RATE=2400 UP_FLAGS='--sites 12 --netns' scripts/bulk-benchmark ./sharevault /tmp/bulk 16000 quiet refresh rewrite
```

|Job|Secrets|Secrets a second|CPU of the command, each|Read p99|Ratio|
|-|-|-|-|-|-|
|`refresh`|4,000|360 to 480|7.6 to 8.7 ms|86 to 93 ms|1.04 to 1.06|
|`refresh`|16,000|380 to 440|7.4 to 7.6 ms|82 to 90 ms|1.06 to 1.10|
|`keys writer rewrite`|4,000|410 to 640|4.0 to 5.3 ms|82 to 84 ms|0.92 to 1.02|

Beyond the clients' load, the nodes spend about 10 ms on a refresh and 7 ms on a rewrite. Both jobs ran at the rate to which they yield, and no answer was wrong.

**Extrapolated, not measured,** to 600 nodes and 40 million secrets with one version each:

|Job|Time|Assumption|
|-|-|-|
|Refresh|5.1 to 5.8 h|The rate grows with the nodes. The dealers need 15 cores, so use 2 or more [shards](../docs/operations/README.md#bulk-jobs)|
|Rewrite|3.5 to 5.4 h|The same, with 10 to 13 cores|
|Rebuild of a site|At least 28 min|13.3 million stripes of 38 KB at the default budget. One hour needs 140 MB/s into the site. Items of the `shamir` format need 7 times that|

Each retained version adds its own time.

### Refresh

On 16 cores of an AMD EPYC virtual machine that were shared with other jobs, with 50 nodes in 5 loopback sites, data in memory, and 10,000 secrets of 256 B to 4 KB. Ranges are over 3 alternating runs, and node CPU includes about 0.6 idle cores.

|Command|Secrets a second|CPU of all nodes, each|CPU of the client, each|
|-|-|-|-|
|`sharevault refresh --max-age 0 --rate 100000`|630 to 730|9.6 to 10.5 ms|2.2 to 2.4 ms|
|`sharevault bench --reads 0 --zipf 0 --sites 0 --duration 5s --warmup 0s`|1,140 to 1,570|3.6 to 3.7 ms|1.1 to 1.2 ms|

A scan of those secrets that finds nothing takes 0.1 s.

### Rebalancing

Three runs on loopback, on 16 cores of an AMD EPYC that other work kept oversubscribed. Each ran `dev up --sites 5`, `bench --secrets 5000 --duration 0` and `dev add-group --site 5`, and then these commands in order. `bench --rate 200 --duration 25s` started 2 s before each; none of its requests was refused, indeterminate or wrong, and the audit proved every claim.

|`sharevault rebalance`|Moves, of 4,096|Time|Item traffic|Secrets refreshed first|
|-|-|-|-|-|
|To the new site|682|12 to 22 s|36 to 37 MB copied|0|
|`--drain-site site-0`|683|31 to 53 s|35 to 36 MB copied|1,010 to 1,053|
|`--lost-site site-2`|819 or 820|25 to 29 s|963 to 973 MB of contributions|962 to 993|

### Rebuild

With compact items, a stripe takes 38 KB of contributions. On 3 shared cores with 40 nodes, 3,001 stripes took 40 s, and 35 ms of the nodes' CPU time each, including their idle and background work.

With `shamir` items, after `dev up --sites 4`, `bench --secrets 1000 --duration 0` and `dev replace site:0`, `sharevault rebuild` restores 1,001 stripes with 255 MB in 3.2 s at a budget of 100 MB/s, and takes 0.12 s with nothing to do. One run, on 32 AMD EPYC cores that were shared with other work.

### Offline recovery

With `recover --all`, 5,002 secrets of up to 4 KB from 20 data directories take 1.5 s on a 32-core AMD EPYC with a warm page cache, including an fsync of each file.

### Local cluster

On a virtual machine with 32 AMD EPYC vCPUs and a contended host; ranges span 3 runs.

`dev up --sites 12 --groups-per-site 5` starts 600 nodes in 13 to 16 s. The machine then uses 6 GiB of memory (7 GiB with `--netns`) and 5,800 threads. `dev down` takes 2 to 4 s.

Delay error is the round trip of a 1,400-byte TLS echo minus the configured value, over 1,320 connections between 12 sites. It includes the endpoints and their wait for a CPU. As root:

```sh
go test -run '^$' -bench DelayError -benchtime 1x ./internal/testbed/devcluster
```

| Requests/s | Minimum error, ms | p50, ms | p99, ms | Router cores |
|-|-|-|-|-|
| 500 | 0.2–0.4 | 0.7–1.1 | 1.6–9.6 | 0.3–0.4 |
| 10,000 | 0.2–0.3 | 1.1–4.2 | 10–49 | 1.3–1.5 |
| 50,000 | 0.3–0.4 | 3.9–15 | 48–61 | 3.5 |

The error is never negative, so an emulated latency is an upper bound.
