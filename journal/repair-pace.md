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
