# Emulating slow machines

## Problem

The local cluster could kill, pause and partition, but the tail latency on real machines came from slow ones. An emulation that is kinder than the real fault would hide exactly that. The rejected options below were reasoned about, not measured.

|Fault|Chosen|Rejected|
|-|-|-|
|Delay, loss|The router of `--netns`, from a shared table. Policy routing sends a slow address's packets through it also inside the site, where they used the loopback device|netem: the test kernel lacks it. A delay inside the process, without root: TCP would still acknowledge at once, and could lose nothing|
|Loss of large packets|Routes with loss get an MTU of 1,500|At the usual 65,000, a batch of 40 frames is lost as seldom as one. Scaling the probability by size would drop 90% of the full packets at 5%, retransmissions too|
|CPU|SIGSTOP and SIGCONT from one process, in periods of 20 ms. It needs no root|A cgroup quota never delays a node that uses less than the quota, as a local node does; a busy host does|
|Disk|A queue in the process, which each sync and each read from the disk passes|The block throttle: all nodes share one file system journal, so one throttled node would stall the others, and version 1 does not attribute writeback or the kernel thread of an asynchronous sync|

A sync costs 3 operations and one for each 128 KiB. The virtual machines of the large runs state 2 to 3 on a plain disk, and 8 to 10 on the one that can lose power, so `--iops 20` here is about their 50.

The throttler and `dev pause` use the same signals. Every command that pauses a process therefore stops the throttler first, and the throttler resumes only what it has stopped.
