# What the correctness fixes cost together

669c360 and 65e2c59 ran alternately, three times each, on an otherwise idle guest with 32 AMD EPYC vCPUs and one disk. Each run had a new local cluster of 50 nodes, and then:

```sh
sharevault bench --secrets 10000 --rate 2000 --duration 8s
sharevault bench --http --prefix h --secrets 2000 --rate 2000 --duration 8s
sharevault bench --rate 1000 --duration 4s --kill rack:0/3 --wipe --kill-after 1s
```

Cells list the three runs, in milliseconds. No request was refused or indeterminate.

|Load|669c360 p50|65e2c59 p50|669c360 p99|65e2c59 p99|
|-|-|-|-|-|
|Library read|2.4, 1.4, 1.4|2.7, 1.7, 1.6|22, 7, 7|23, 18, 19|
|Library write|26, 13, 15|39, 25, 27|57, 30, 38|91, 51, 54|
|HTTP read|2.3, 2.1, 1.9|6.4, 4.2, 4.2|19, 18, 17|28, 21, 21|
|HTTP write|21, 18, 17|52, 35, 36|52, 40, 42|101, 67, 69|
|Read, with a lost rack|1.6, 1.3, 1.3|1.5, 1.4, 1.2|8, 6, 5|8, 7, 5|
|Write, with a lost rack|14, 10, 11|18, 17, 14|52, 28, 27|50, 44, 38|

The median library write takes 1.5 to 1.9 times as long, and the median HTTP request 2 to 2.8 times. A run uses 18% more CPU time. The rack's 6,500 items were repaired after 5.2 to 5.4 s before, and 5.4 to 5.7 s after. The host withheld 54 and 92 vCPU-seconds of the first pair, and under 9 of each other run.

## The first fixes

669c360 and 9ca38a5 ran in the same way.

|Load|669c360 p50|9ca38a5 p50|669c360 p99|9ca38a5 p99|
|-|-|-|-|-|
|Library read|3.3, 2.3, 2.5|3.2, 3.5, 1.7|29, 22, 23|30, 47, 20|
|Library write|35, 24, 27|31, 33, 17|95, 57, 60|72, 166, 39|
|HTTP read|2.4, 3.3, 3.5|10.4, 7.1, 5.2|19, 23, 25|41, 30, 23|
|HTTP write|23, 31, 34|56, 40, 29|50, 72, 86|113, 80, 61|
|Read, with a lost rack|1.5, 1.7, 2.1|2.0, 1.7, 1.5|6, 8, 75|11, 10, 7|
|Write, with a lost rack|11, 14, 18|18, 14, 12|37, 60, 192|55, 71, 38|

Only the median of HTTP reads differs in every run: it doubles. The likely cause is the sync of each access record, on a disk that 50 nodes share. The other ranges overlap. The host withheld 5 to 85 vCPU-seconds of a run, which the slower runs follow.

There was no delay between sites, so these runs do not show the added round trips of contended requests. No fix was measured alone, and the repair time was not recorded.

## The commit before the acknowledgement

7359ca7 and 25ccca2 ran in the same way, with `bench --secrets 5000 --rate 2000 --duration 8s`. No request was refused or indeterminate.

|Load|7359ca7 p50|25ccca2 p50|7359ca7 p99|25ccca2 p99|
|-|-|-|-|-|
|Library read|2.1, 2.6, 2.1|2.3, 2.2, 2.1|23, 27, 23|22, 21, 20|
|Library write|22, 28, 21|36, 31, 31|50, 71, 51|77, 63, 70|

The median write takes about 40% longer, and a run 10% more CPU time. The likely cause is the third round trip, of 5b0ca2b; it was not measured alone, nor with a delay between sites.

## The check of shares, the worker failover and the import's state

3ca00ba and e2a08eb ran in the same way, followed by `import --state` of 20,000 new secrets. No request was refused or indeterminate.

|Load|3ca00ba p50|e2a08eb p50|3ca00ba p99|e2a08eb p99|
|-|-|-|-|-|
|Library read|2.3, 1.7, 1.5|1.9, 1.6, 1.4|21, 19, 18|19, 18, 18|
|Library write|34, 27, 24|28, 25, 24|74, 61, 53|63, 55, 51|

The import took 10.3, 9.5 and 9.0 s before, and 10.9, 10.0 and 9.8 s after: 5 to 9% longer in each pair. The runs had no fault, so they do not show the added round trip of completing another client's write.

## Rack loss on one machine

The command was `scripts/rack-loss-benchmark BINARY DIRECTORY 100000 kill:4800:0`. 120 nodes in 12 delayed sites share 32 AMD EPYC vCPUs, with 100,000 secrets and 4,800 operations a second. The floors are 43 ms for reads and 234 ms for writes. Cells list three alternating runs.

|Measure|`c3b60fa8`|`3cb27eb`|
|-|-|-|
|Read p99, quiet, ms|56.3, 55.0, 49.7|267, 222, 220|
|**Read p99, in repair, ms**|**58.3, 54.0, 51.9**|342, 330, 293|
|Write p99, quiet, ms|313, 333, 287|588, 641, 630|
|Write p99, in repair, ms|300, 304, 288|854, 999, 1,102|
|Repair of 22,500 to 24,200 items, s|7.2, 6.8, 7.0|12.0, 12.9, 13.3|
|Failed requests and wrong answers|0, 0, 0|0, 0, 0|
|Steal time, vCPU-seconds|19, 5, 2|20, 15, 3|

**The read p99 in repair misses its target of 52 ms in two of three runs, and the write p99 misses 1.15 × floor (269 ms) in all.** The read target of 1.05 × quiet is met: 1.04, 0.98 and 1.04. `3cb27eb` misses all three.

Each commit ran with its own load generator and local-cluster CPU placement. Both became cheaper, so part of the gain is the testbed's. A run this short sees no deferred erasure of overwritten items.

Earlier, 4434d3a against fede791 had a write p99 in repair of 542, 576, 513 against 786, 764, 529 ms. A later breakdown by phase put the tail in stores that wait for late homes, not in the quorum of 8 (inferred, not ablated).

## Revisions, lost writes and the checks of tokens

9494dd22 and b74f989c ran alternately on an idle guest with 32 AMD EPYC vCPUs: `scripts/rack-loss-benchmark BINARY DIRECTORY 100000 kill:4800:0 none:0:0`.

|Measure|`9494dd22`|`b74f989c`|
|-|-|-|
|Read p99, quiet, ms|51.1, 48.9, 50.8|50.6, 49.5, 51.3|
|**Read p99, in repair, ms**|**52.9, 50.8, 56.5**|**53.6, 53.2, 51.0**|
|Write p99, in repair, ms|291, 291, 331|307, 297, 282|
|Repair of about 26,000 items, s|7.9, 8.0, 7.9|7.7, 7.8, 7.8|
|Failed requests in the rack's loss|0, 0, 0|0, 0, 0|
|Closed loop, operations a second|13,251, 16,678, 14,584|14,969, 15,353, 15,096|
|Failed requests in the closed loop|0, 0, 0|0, **6**, 0|
|Wrong answers|0, 0, 0|0, 0, 0|
|Steal time in the rack's loss, vCPU-seconds|3, 6, 12|4, 2, 1|

No difference in latency or capacity exceeds the spread of the runs. Two observations are unexplained, and each was seen once:

- In the closed loop with 6 failures, the slowest write reached its timeout of 5 s. The other five runs had none above 1.4 s.
- With a site killed, a model tester counted 189 puts with status 503 on a build with f6cda976 and e91978c3, and 58 on one without them.

Not measured: `PATCH` of metadata beside puts, restores, and the check of handoffs at full size.

## Failover during moves, the collectors' cache and checks of joined nodes

32ddcf31 and 5c7846ed ran alternately, with the command and the kind of guest of the previous section.

|Measure|`32ddcf31`|`5c7846ed`|
|-|-|-|
|Read p99, quiet, ms|66.4, 51.6, 55.7|58.1, 51.1, 50.6|
|**Read p99, in repair, ms**|**63.0, 55.7, 55.7**|**58.7, 53.7, 52.4**|
|Write p99, in repair, ms|309, 318, 329|300, 302, 287|
|Repair of about 26,000 items, s|8.2, 7.8, 7.3|7.4, 7.8, 7.3|
|Closed loop, operations a second|11,838, 16,879, 15,928|15,473, 16,218, 16,647|
|Failed requests; wrong answers|0; 0|0; 0|
|Steal time in the rack's loss, vCPU-seconds|27, 2, 9|2, 0, 1|

No cost exceeds the spread of the runs. The earlier commit had more steal time, so the table shows no gain either. The target of 52 ms is missed in all six runs. No node of this cluster has joined, so the check of joined nodes is not measured.

## Merges of moving key ranges, revoked clients and the last resort of a ballot

06ac0273 and ace183d2 ran alternately, with the same command and kind of guest.

|Measure|`06ac0273`|`ace183d2`|
|-|-|-|
|Read p99, quiet, ms|68.2, 50.0, 49.6|58.1, 49.9, 49.1|
|**Read p99, in repair, ms**|**64.2, 51.8, 51.0**|**56.2, 51.3, 49.9**|
|Write p99, in repair, ms|396, 304, 304|294, 296, 292|
|Repair of about 26,000 items, s|7.6, 7.5, 7.8|7.4, 7.8, 8.0|
|Closed loop, operations a second|14,792, 17,149, 16,604|15,506, 16,749, 16,723|
|Write p99 there, ms|933, 773, 764|1,042, 849, 808|
|Failed requests; wrong answers|0; 0|0; 0|
|Steal time in the rack's loss, vCPU-seconds|62, 1, 1|3, 1, 0|

The main job shows no cost. At saturation, the write p99 is 6 to 12% higher in each pair, which is within the spread of the runs, and was not attributed.

## All fixes since the release

9494dd22 and f1e5ab33 ran alternately, with the same command and kind of guest. f1e5ab33 then also ran the two slow faults, for [the manual](../docs/benchmarks.md).

|Measure|`9494dd22`|`f1e5ab33`|
|-|-|-|
|Read p99, quiet, ms|51.4, 51.4, 47.9|49.6, 49.9, 49.9|
|**Read p99, in repair, ms**|**52.6, 51.9, 48.2**|**50.6, 51.6, 50.3**|
|Write p99, in repair, ms|286, 295, 277|288, 278, 311|
|Repair of about 26,000 items, s|7.8, 7.5, 7.9|8.0, 7.8, 7.5|
|Closed loop, operations a second|15,909, 16,306, 16,137|16,334, 16,838, 16,874|
|Read; write p50 there, ms|81, 75, 75; 388, 365, 374|67, 68, 69; 444, 441, 446|
|Failed requests; wrong answers|0; 0|0; 0|
|Steal time in the rack's loss, vCPU-seconds|2, 5, 1|1, 1, 1|

The main job shows neither cost nor gain: both commits meet 52 ms on a quiet host, and the best run is the release's. At saturation, reads are about 10% faster and writes 19% slower. The repair beside stopped members rebuilt 38,599, 39,318 and 38,825 items; the size of that rack was not recorded.
