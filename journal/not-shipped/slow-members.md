# Additions to slow-members.md

**Not shipped.** These passages extend [slow-members.md](../slow-members.md). Their code exists only in commit 66d0846, which squashes the commits named below.

## Spares that healthy nodes cost

A write that avoids a late home spends a spare and causes a repair. Counters in the writers of the 60 machines gave the spares for each write:

|Rule|Saturated|At the design load|
|-|-|-|
|Any member that is often late|1.3 to 1.7|0.5 to 1.4|
|Later than 4 times what 60% of the members are (`49ff60a`)|1.0 to 1.7||
|The same from the 7th fastest member of three groups (`070f0a6`)|0.5 to 1.3||
|**Later than 10 times the tolerance's excess over 20 ms** (`d110631`)|0.4 to 0.5|0.4 to 1.0|

One machine of that cluster was really slow, and explains 0.47 in every cell. Without it, the last rule left 7,159 repairs after 600,000 writes in a closed loop. The first fix had looked complete on one machine, where saturation makes every node late (88,037 repairs fell to 2,678). On separate machines only half of them are, and the median delay is the better sign.

The rest at the design load were members with tails of 17 to 28 ms. Avoiding them bought nothing. In three alternating windows of 13 s each:

|Delay that a write accepts from any member|Repairs|Write p99, ms|
|-|-|-|
|0|325, 611, 869|179, 176, 177|
|**15 ms**|21, 20, 208|177, 175, 178|
|35 ms|1, 5, 0|174, 179, 179|

35 ms would also accept a node that is always 40 ms late.

## The first second of a silent cut

Of about 2,000 reads in that second, 27 took over 62 ms. 21 were sent before any client could know of the cut: they take two round trips and the tolerance, which is their floor unless every read asks for a ninth share. The other 6 met the rekey 0.85 s later, in which helpers refused their terms, and went to a third site. Nodes now hold a degraded read until the new epoch (`2050737`).

## Faults that only repeated runs showed

- **A slow site passed for saturation.** Pings that silence causes go mostly to slow nodes, and they fed the median of congestion. Its spread was then multiplied again for writes, and one gateway stopped handing off: a write p99 of 477 ms. Only periodic pings count now (`95ae5f2`), and the figure is 186 to 204.
- **The second repair of a group started 17 s late.** A survey moves about 18 MB for each owner once sections have bindings, whatever the node's size, and the owner paid for it at the least rate (`392a681`). A fresh cluster cannot show this.
- **The gateway inside the slow site refused 4 reads.** With 2% loss its messages take 400 ms, above the 300 that a slow uplink could explain (`62ec834`).

## The floor of the test bed

The round trips alone give 24/49 and 102/146 ms. To learn what the machines add, a program without any vault sent the same pattern at the same rate: plain TCP echoes of 256 bytes to 8 nodes for a read, and to 28 and then 21 with an `fdatasync` for a write. Three windows of 15 s, just after a run, gave p50/p99 of 27/52, 27/53 and 29/55 ms for reads, and 116/178, 119/181 and 120/174 for writes. The quiet vault is within about 5% of that. The targets of 29 ms for the read p50 and 117/168 for writes are at or below what these machines did that day. An earlier set of machines gave the vault 52 and 164.

## The runs before the last fixes

Read p99 and write p99 in ms. The first three alternated with the runs of the previous release.

|Commit|Quiet|Rack|Its worst second|Late node|Late and lossy|Slow disks|Slow site|Repair, s|Failed|
|-|-|-|-|-|-|-|-|-|-|
|`cdf6062`|51.5; 173|51.9; 175|54|54; 177|54; 179|54; 180|74; 477|39|0|
|`95ae5f2`|58.5; 187|60.9; 187|87|54; 170|55; 175|55; 179|75; 186|58|0|
|`392a681`|54.1; 178|57.5; 197|69|60; 186|62; 186|55; 202|75; 195|48|0|
|`392a681`|57.4; 187|60.7; 193|73|55; 181|55; 181|55; 171|77; 204|48|4|
|`392a681`|55.4; 184|58.7; 186|70|58; 188|59; 196|58; 182|74; 188|49|0|

1. The clients' latency was measured beside a group of 280,000 items. A full group repairs at 7 times that rate, and its own reads, which do not hedge, had 2.4 to 2.7 times their quiet p99.
2. A rack is one node in this test bed, as it is for each key in production. Five slow groups in one site were not measured.
3. Campaigns fail up to 0.08% of the requests that they count as having a quorum. The largest burst in one run came while one site was paused and another restarted. The cause of the rest is unknown.
