# Additions to repair-pace.md

**Not shipped.** These passages extend [repair-pace.md](../repair-pace.md). Their code exists only in commit 66d0846, which squashes the commits named below.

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
