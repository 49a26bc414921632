# When repair starts, and what limits a replacement

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

## The benchmark was kinder than production

`bench-repair` closed the dead member's sockets, wrote no item under its probes, seeded unsigned records, and shared member 0's machine with the load. Each repetition needed new stores.

|Need|Choice|Not chosen|
|-|-|-|
|A silent death without root|SIGSTOP, then fill the listen queue, so that the kernel drops SYNs|SIGSTOP alone still completes handshakes, which now means "restarting". The partition file is another code path. A socket filter needs ptrace|
|Repetition|Hard links to the seeded segments, and a restart of the group|A second death in the same group finds used spares|
|The load's CPU|The median rate of 5 windows before the fault|The mean includes the work after a start, and would flatter repair|
|The end|The last increase of the rebuilt count before health, checked by the item count once the load has stopped|The item count alone includes about 3,700 superseded items|

The load's CPU is a weak point. With 4 vCPUs the quiet group used 4 cores, and with one vCPU 1.4 for the same load. Probably idle processors spin, and that time disappears in a repair, so the subtraction flatters it. The report has both figures.

The silent death found a fault at once. With 20,000 secrets the first item came after 6.0 s, against 2.8 s after a kill: a step of the old epoch waited for the transport's 3 s of silence, and the next scan waited for that step. Steps now end with their epoch.

## The delay

`repair_delay` was 10.7 s of a 30 s target, because it must outlast a restart. But a restarting process has a kernel that answers.

|Option|Verdict|
|-|-|
|Members report what they see|One liar could spend spares. With witnesses it needs a new message|
|The transport's last dial error|It dials only after 3 s of silence|
|**Each owner sends 3 connection requests of 250 ms**|No trust, and no message. Chosen|

A paused process counts as restarting, because its kernel accepts. A cut of a few seconds now spends spares for the part of the keys that is repaired meanwhile; the random start of each scan spreads that, and renewal restores them. After a node's own start the probes do not count, since the machines of a site boot at different speeds. A reboot without a drain notice outlasted the old delay anyway.

A declared replacement waits 2 s and not 0: nodes also learn of it by dialing the new machine, which joins 0.3 s later.

The delay used to stop the whole queue, for up to 10 minutes after a drain. It now parks only the keys whose plan has an order for a spare. They need no further inventory until it ends.

On separate machines with full nodes, the first item now comes 2.2 s after a silent death with 4 vCPUs, and 2.7 s with one (one run each). The delay alone was 10.7 s. A process that is killed and not restarted still waits that long. A restart now takes 3.8 to 5.2 s, but systemd waits 2 s before it, so 8 s would have left under a second.

## Stragglers

There, the owners finished after 16.6 to 22.4 s, and with one vCPU after 49 to 61 s.

|Option|Verdict|
|-|-|
|An idle member takes over keys as their owner|Two planners for one key can bind two spares to one slot, so it needs a new exchange. Not built|
|**The owner keeps its keys, and orders them onto spares that have finished**|Moves the target's work, the largest part, with the existing orders. Chosen|

A member counts as finished after 1 s without a request for contributions. A liar can pretend that, and then withhold the orders; the threshold of 3 finished members keeps this to the end of a repair.

With 600,000 secrets, 10 nodes on 4 cores, and one survivor stopped for 30 ms of every 40, the last item came after 17.5, 16.9 and 18.2 s before, and 13.5, 13.5 and 14.9 s after. With 300,000 secrets and stops of 24 ms it was 9.2, 8.0 and 8.3 against 7.5, 8.1 and 7.3: the tail was hardly longer than the 1 s that detects it.

## A replacement

Its own processors are the limit in both phases. With 400,000 secrets it used 13 CPU-s, and each survivor 4.4. All figures are from 10 nodes on 4 cores of a busy machine, with tmpfs, in three alternating runs.

|Change|CPU-s before|After|
|-|-|-|
|The replacement hashes and stores the donor's encoding, and allocates one array for each page|2.84, 2.50, 1.95|1.34, 1.25, 1.05|
|A witness hashes its stored record without decoding it, all 9 together|2.36, 2.19, 1.66|1.22, 1.19, 1.04|
|The path index loads after the items: its part of the repair|0.72, 0.82, 0.56|0|
|Together: seconds until the replacement serves|5.6, 4.4, 3.2|3.2, 2.6, 2.0|

A claim is now the digest of a settled record instead of a proposal. The rules are unchanged: a second member must hold the same bytes.

On separate machines it still took 47 s, 11.7 of them catch-up, and used 94 CPU-s at 2 cores; the test network took much of the rest. A page of the catch-up took about 100 ms there, so each donor now has 4 pulls instead of 2, and takes buckets as it finishes others. That change has no figure of its own: here the cores are the limit.

Not built:

- **Items during catch-up.** The item phase keeps all background slots of the replacement busy, so an overlap would gain only the idle time of the catch-up, and the 1.1 s between the phases. It would let a node store items before it knows their records.
- **Confirmation by the section digests in memory.** It would save the witness's read, but they cover ballots and not states, and a liar can solve an XOR of 64 bits.
- **One digest for each bucket.** It saves 15% of the bytes and no read.

The donor's read in key order, one system call for each record, is now the largest part of a catch-up: 5 µs of 11.
