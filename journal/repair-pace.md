# The default pace of repair

At 360 MB/s, the repair of a small node saturated a 120-node machine. On a contended host, read p99 in repair was 3,787 and 413 ms at that budget, 289 at 45 MB/s and 120 at 22 MB/s. The default now follows the node's size, which lengthens a repair at 500,000 secrets from 13 to 33 s.

Figures of `a4bc1dc` at 5,000 operations/s, in ms. Hosts were contended, and no answer was wrong.

|Figure|Six runs|`e9de97f`, alternating with the first three|
|-|-|-|
|Uniform read p99, quiet|58, 89, 85, 76, 64, 58|77, 97, 71|
|Uniform read p99, repair|68, 119, 114, 101, 77, 67|206, 365, 104|
|Zipf read p99, quiet|218, 125, 233, 163, 102, 114|118, 227, 146|
|Zipf read p99, repair|2,348, 176, 192, 157, 120, 100|131, 264, 154|
|Worst second, paused node|114, 342, 109, 547, 76, 116||
|Worst second, stalled disk|141, 460, 247, 5,353 (1,601 failed), 66, 63||
|Capacity, thousands a second|9.7, 7.9, 9.8, 8.0, 9.9, 10.2|12.0, 10.8, 10.9|

The lower capacity was probably the host's. At 20,000 secrets the ranges overlap: 8,200 to 9,400 before, 8,200 to 9,000 after, and 7,700 to 9,600 without the avoidance of late nodes. Restoring the slack of reads gave 8,600 against 7,800 in one run. Without steal, the preloads of both commits ran at 4,800 to 5,000 writes/s, and the capacity just after them was 10,335 before and 10,882 after. Three later runs gave 11,700 to 14,400, so the benchmark now prints steal. Medians against Vault: mixed 13,613 to 8,034, reads 32,927 to 35,460, writes 4,344 to 1,703, Zipf 11,439 to 6,682. Twice the capacity served 103, 83 and 98% of it. At 2,000 operations/s, uniform read p99 was 56, 59, 55 against 132, 102, 151 for `baseline`. An audit of 10 times the repairs read 866,000 records/s.

## Repair and the read tail on 2 vCPUs

With 60 machines of 2 vCPUs at the design load, repair at the default pace raises a member from about 33% to 80% busy. Half of the rise is the node, and the rest is the test bed's user-space tunnel. The table gives the delay of single read replies from the repairing group at a near gateway, in 5 s windows of one run each. Without repair the p99 is 4 to 7 ms.

|Pace|Step, ms of budget|Concurrent steps|Items a second|p99, ms|
|-|-|-|-|-|
|100%|100 (default)|6|7,900|14-18|
|100%|400|6|9,300|13-17|
|100%|30|6|5,600|14-17|
|100%|100|1|5,000|11-16|
|55%|100|6|4,700|9-13|
|50%|400|6|4,400|9-11|
|55%|30|6|2,900|11-16|

I guessed that bursts caused the tail, and then that the 25 exchanges of each step did. Neither holds: small steps repair more slowly with the same tail, and large ones change little. The tail follows the bytes. Half the pace would halve the added tail, but the same constant sets the repair of a full node, which already takes 55 s of the 60 allowed. A slower pace for small nodes alone would only suit this benchmark. The default stays, and readers mask the tail with a reserve share (`degraded-reads.md`).

## Using idle capacity

Compact items cut the bytes to a quarter, which the table above had named as the cause of the tail. The fixed rate then stretched every repair for no reason on a strong machine, and was still too fast on a weak one.

|Signal|Verdict|
|-|-|
|The node's CPU use|Blind to the network's queues and to a host that withholds CPU time|
|Lateness of a local timer|Each node would throttle its own part, so one starved member would set the pace of all|
|Delays that clients report|They know best, but each would need a channel to every group|
|**Empty requests between members, on the connections of reads**|They wait wherever a read waits. Chosen (`287b971`)|

An owner probes one member every 10 ms while its rate holds steps back. A prompt probe adds to the rate, and a late one multiplies it, so that owners converge on equal rates, and a faster repair tolerates fewer late probes. A member that is late alone is ignored, because readers avoid it. The least rate bounds the risk of a loss, whatever the probes say.

Single runs on separate machines:

|Group|Least rate ends in|Late probes|Rate over the least|Repair|Read p99 over quiet|
|-|-|-|-|-|-|
|280,000 items, 2 vCPUs, among 6 sites|60 s|8 to 38%|1.4|53 s|1.03|
|Full, 4 vCPUs|45 s|2 to 30%|1.25|45 s||
|Full, 4 vCPUs (`98cee2a`)|20 s||1.2|22 s||
|Full, 1 vCPU|45 s||Below 1|64 s||

I expected the probes to find the idle capacity of 4 vCPUs. They mostly did not: these machines' user-space network delays a tenth of all messages by 3 ms without any repair. The fast owners also finished 13 s before the one that stayed at its least rate. So the least rate now follows the number of processors too. A threshold relative to the quiet delay would suit this test bed, but would let a repair speed up on machines that are already struggling; it is not built.
