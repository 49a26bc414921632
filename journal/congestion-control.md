# Congestion control

## Problem

On 60 idle machines the quiet write p99 stayed at 178 to 182 ms, against a floor of 146, after the pacing of syncs was gone. I blamed steal time and the tunnels. Traces of slow writes disagreed: one or two of the 28 stores, nearly always in the farthest site, returned after 129 to 142 ms, while their neighbours took 80 to 84. The extra time grew with the distance, as no scheduling delay would.

`ss -ti` showed BBR, with 4 to 7 packets in flight on each far connection. If BBR sees no lower round trip for 10 s, it allows 4 packets in flight for 200 ms. A small message counts as a whole packet, so the next one waits for an acknowledgement. That is 2 to 3% of the time for one connection, but a write needs 28. I inferred this cause from the algorithm and confirmed it only by replacing BBR.

## Options

|Option|Why not|
|-|-|
|Tell operators to change the system's default|The default would stay wrong|
|Several connections to each node|More packets and handshakes; each still probes|
|**Select CUBIC on each socket whose default is BBR**|Chosen (`fc390e7`)|

Without privileges Linux allows only the algorithms in `tcp_allowed_congestion_control`, which always has Reno, so that is the second choice. Any other default is the operator's, and stays. `slow-members.md` has the alternating runs.

## Cost

Loss-based control is slower for bulk transfers over a lossy long path, such as a `rebuild` or a catch-up between sites. I did not measure that. Reno was not measured either, because the nodes ran as root. If it matters, background connections could keep BBR: the listener would have to set the algorithm after it learns the connection's class.
