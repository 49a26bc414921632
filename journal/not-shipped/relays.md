# Relays

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

**All three stages lose, so writes stay direct.** Together they remove 40 to 50% of a gateway's packets and a fifth of its
CPU time, but the nodes spend 1 to 4 times what the gateways save. No stage raised throughput or lowered a latency beyond the noise.

## Problem

A write is 152 messages. With 600 nodes nearly each has its own packet, gateways saturate first, and
[scale-out is 57%](../scale.md#bottleneck-7-clients-at-saturation). A write also moves about 27 KB between sites, and the target was 20.
A stage was to be kept only if it raised the whole cluster's throughput for each core, or scale-out, without raising the read p99.

## Design

The client sends one bundle for each group to a member, the relay, which forwards the parts and merges the replies.
`SHAREVAULT_RELAY_STAGE` selects the stage in a gateway, and each stage includes the earlier ones.

|Commit|Content|
|-|-|
|37360ff|Stage 1: commit notices|
|a7ec49e|Stage 2: accepts|
|5b202c0|Stage 3: items|
|b355b33|Those with their tests, their section of `docs/reference/transport.md` and `scripts/relay-table`|
|aebc743|Variant: all clients use the same relay|

- Each part is sealed with AES-GCM, under a key from the TLS exporter of the client's own connection to its recipient. The nonce holds direction, type and
  sequence number. The member executes a number once, as a request of that connection, so authorization and the message log are unchanged.
- Item data and votes are encrypted. Path, proposal and digests are only authenticated, and cross once. A part costs about 30 bytes.
- A client changes its relay each second, and calls late members directly. The relay sends what it has 8 ms after half of the replies.
- A call without an authentic reply is repeated directly, before any spare. **Trap:** a second sealed reply would reuse a GCM nonce, so the direct one is not sealed.
- **Trap:** a direct withdrawal can overtake a relayed store and leave its promise. The client first repeats the store directly, which uses up its number.

## Roofline

Frames of one uncontended write, derived from the protocol. The mean is for 5 reads, of 16 frames each, to 1 write.

|Stage|Gateway|Between nodes|Sent and received by nodes|Mean, gateway|Mean, nodes|Mean, sum|
|-|-|-|-|-|-|-|
|0|152|0|152|39|39|77|
|1|116|36|188|33|45|77|
|2|68|86|241|25|53|78|
|3|20|137|294|17|62|79|

The sum cannot fall: a relay only moves frames from gateways to nodes, and adds sealing. The cluster gains only if the moved frames share more packets.
At the design load a group has 267 writes a second, so a link between two members has about 20 calls a second for each round, and shares almost none.
Reads keep 13 of the gateway's frames, which bounds its gain at 2.3 times, even if frames were its only cost.

## Measurements

### One machine

Nodes, 5 gateways and the generator shared 4 vCPUs (AMD EPYC), with data in tmpfs, no delays, uniform keys and windows of 4 s. The stages
alternated in one cluster. Other jobs kept the machine at a load average of 90 to 210, so **equal runs differ by up to 2 times**; the counts are steadier.
Cells list three runs, or their median. Figures are for one operation, and include idle work. "Gateway" bytes and packets are the TCP payloads of
connections that gateways dial, in both directions; in a deployment nearly all cross between sites. "All packets" includes acknowledgements.
No answer was wrong. At saturation, 6 requests failed with 50 nodes (stages 1 and 2; the cause was not recorded), and 162 were refused with 150 (stages 0 and 3). Under 1% of the relayed calls were repeated.

These cores bore neither the design load for each node nor 600 nodes. What decides batching is the rate on a connection, and 400 operations/s on 250
connections is between those of the full-size run at the design load (0.7) and at saturation (2.9).

50 nodes, 100 writes/s:

|Stage|Write p99, ms|Gateway µs|Node µs|Gateway KB|Gateway packets|All packets|
|-|-|-|-|-|-|-|
|0|66 / 87 / 67|4,624 / 4,716 / 5,254|17,524 / 18,451 / 21,056|32.4|118|190|
|1|119 / 85 / 122|5,202 / 4,462 / 4,714|22,106 / 18,580 / 20,829|30.5|108|203|
|2|122 / 96 / 108|4,688 / 4,388 / 4,196|24,089 / 23,101 / 21,696|27.1|76|220|
|3|192 / 128 / 108|3,781 / 3,601 / 3,475|23,651 / 23,205 / 21,576|23.0|36|187|

50 nodes, writes at saturation. The last row is a later series, not alternated:

|Stage|Operations/s|Gateway µs|Node µs|Gateway KB|Gateway packets|All packets|
|-|-|-|-|-|-|-|
|0|665 / 560 / 616|1,311 / 1,525 / 1,311|4,316 / 5,039 / 4,296|34.3|18|32|
|1|482 / 543 / 643|1,548 / 1,533 / 1,267|5,344 / 5,298 / 4,476|32.2|18|40|
|2|363 / 452 / 493|2,011 / 1,627 / 1,551|8,232 / 6,361 / 6,145|27.6|19|46|
|3|347 / 456 / 420|2,170 / 1,636 / 1,803|9,735 / 6,800 / 7,233|25.3|13|54|
|3, same relay|523 / 465 / 548|1,475 / 1,541 / 1,356|5,245 / 6,173 / 5,019|23.0|11|36|

50 nodes, 400 operations/s of the mix:

|Stage|Read p99, ms|Gateway µs|Node µs|Gateway KB|Gateway packets|All packets|
|-|-|-|-|-|-|-|
|0|51 / 44 / 13|1,866 / 1,826 / 1,262|5,124 / 4,948 / 3,536|8.9|38|58|
|1|34 / 37 / 25|1,793 / 1,795 / 1,582|5,441 / 5,265 / 4,517|8.3|37|63|
|2|46 / 43 / 15|1,697 / 1,639 / 1,092|5,576 / 5,331 / 3,605|7.5|30|66|
|3|52 / 41 / 43|1,588 / 1,371 / 1,138|5,838 / 5,378 / 4,448|6.9|23|66|

50 nodes, the mix at saturation. Noise hides any difference:

|Stage|Operations/s|Gateway µs|Node µs|Gateway KB|Gateway packets|All packets|
|-|-|-|-|-|-|-|
|0|1,667 / 1,834 / 3,185|656 / 548 / 320|1,511 / 1,328 / 722|7.9|8|17|
|1|1,878 / 1,695 / 2,572|552 / 533 / 394|1,338 / 1,461 / 926|8.2|8|20|
|2|1,722 / 1,727 / 2,447|530 / 491 / 374|1,496 / 1,447 / 1,011|7.2|7|19|
|3|1,716 / 1,992 / 2,109|485 / 450 / 440|1,410 / 1,321 / 1,272|6.5|5|18|

150 nodes, 200 operations/s of the mix:

|Stage|Read p99, ms|Gateway µs|Node µs|Gateway KB|Gateway packets|All packets|
|-|-|-|-|-|-|-|
|0|83 / 35 / 85|2,297 / 1,836 / 2,139|12,392 / 9,718 / 10,396|8.8|50|126|
|1|103 / 119 / 69|2,123 / 2,162 / 2,049|11,542 / 11,208 / 11,079|8.9|45|123|
|2|290 / 99 / 43|1,848 / 1,983 / 1,882|11,896 / 11,841 / 11,354|8.4|37|117|
|3|56 / 100 / 50|1,576 / 2,015 / 1,706|11,573 / 12,716 / 11,853|7.0|25|122|

150 nodes, the mix at saturation. Nodes are the limit here, and much of their time is idle work:

|Stage|Operations/s|Gateway µs|Node µs|Gateway KB|Gateway packets|All packets|
|-|-|-|-|-|-|-|
|0|982 / 1,097 / 986|793 / 657 / 760|3,374 / 2,627 / 3,052|8.1|18|30|
|1|831 / 598 / 757|984 / 1,001 / 835|4,546 / 4,549 / 3,873|8.0|18|34|
|2|606 / 448 / 912|978 / 1,285 / 767|5,320 / 7,732 / 3,785|8.3|20|63|
|3|683 / 543 / 500|793 / 1,220 / 1,024|4,026 / 6,668 / 6,491|7.3|13|47|

### Separate machines

60 nodes on virtual machines of 2 vCPUs, 6 gateways on machines of 8, delays between the sites, 120,000 secrets, the mix with uniform keys, and two rounds.
The floors are 24/43 ms for reads and 92/146 for writes (p50/p99). No request failed. One gateway ran a stage behind, and is left out.

|Stage|2,400/s: read p99|Write p50|Write p99|21,000/s: read p99|Write p50|Write p99|
|-|-|-|-|-|-|-|
|0|48 / 49|105 / 109|168 / 180|69 / 68|137 / 142|222 / 208|
|1|48 / 50|110 / 110|177 / 186|68 / 69|143 / 144|217 / 207|
|2|48 / 52|114 / 117|179 / 196|69 / 88|150 / 150|216 / 246|
|3|50 / 51|114 / 118|190 / 196|68 / 72|156 / 150|227 / 238|

2,400 operations/s is the design load for each node. The CPU windows of this run drifted against its load, so it has no CPU figure.

### A slow rack

50 nodes in 5 delayed sites on the same 4 vCPUs, a library client, and 200 operations/s, half of them writes. No request failed. Cells are the write p99 in ms.

|Fault of one rack|Stage 0|Stage 3|
|-|-|-|
|None|117 / 210 / 109|182 / 194 / 106|
|40 ms late|216 / 171 / 136|284 / 247 / 169|
|Paused for 300 of each 500 ms|449 / 346 / 227|420 / 391 / 416|

A slow relay does enter the tail until it is noticed: its bundle waits for the delay, or for a timeout and a second round trip.

## Wrong guesses, and what failed

- Stage 1 removes 36 of a gateway's 152 frames, but only 10 of its 118 packets. [Commit notices](../batching.md) already wait 100 ms for another message.
- I expected a relay's ten times busier link to pay at saturation. Direct calls batch well there, and the relay's second hop does not: all packets rise by two thirds.
  With the same relay for all clients, most of that rise goes and about half of the loss, but one member then carries its group's writes.
- Two clusters at once, to cancel the machine's noise, left 4 cores to their idle work, and showed nothing.

## Recommendation

Keep no stage. Beside the CPU time, relays cost 5 to 19 ms of a write, about 1,000 lines and a second cryptographic channel. A relay can also
drop its group's commit notices, which delays the erasure of old items until the members resolve the proposal.

- **Bytes.** Stage 3 lowers a write from 32 to 23 KB in this measure, or by 29%. It is the only way found toward 20 KB, and may pay where links cost more than cores.
- **Scale-out at 600 nodes was not measured.** A fifth less gateway time would raise 57% to about 70%, and more where packets are as dear as in the full-size run's
  tunnels. A quarter more gateways would do the same with 5% more of that run's cores, where relays need a seventh more time in every node.
