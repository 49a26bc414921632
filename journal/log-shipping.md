# Log shipping

## Problem

A node's message log died with its disk. Two such deaths made every claim a gap for good, nothing was pruned, and the logs would fill a 100 GB disk in 35 days. The tests missed it, because `dev kill --wipe` saved the log first. The logs were 2.2 TB a day at the design load.

## Decisions

Only the format was built in two versions and measured. The other options were compared on paper.

|Question|Options|Chosen, and why|
|-|-|-|
|What is shipped|Sealed segments; blocks from the writer's memory; synced frames read back from the directory|The last. Sealed segments lose minutes. Unsynced blocks can vanish in a power loss, and the next life would then name a shorter chain than the collector has. Reading the directory also covers the files of crashed processes and of format 1. It costs one fsync a second at each end for each sender|
|When a file is finished|Parse its seal; an age; `flock`|The writer locks a segment before it has its name. That is exact also for a crashed client in a shared directory|
|Protocol|The node transport; HTTP over mutual TLS|HTTP. The pool addresses only nodes, and its handlers must not wait for an fsync. An append names its offset and gets the durable size, so neither end keeps a cursor file|
|Several collectors|Replicate between them; every sender to each|Every sender to each. They share nothing, so one cannot falsify another. The traffic and the audit's CPU double|
|When to delete|After one copy; after all|After all, but after one at 48 hours or on a nearly full disk. One copy would leave a hole in a collector after each of its restarts|
|Default collectors|Refuse an inventory without one; the hosts of two map servers|The latter keeps inventories working. Those hosts may run nodes, so the example names separate ones|
|A new group|The audit tolerates unknown nodes; the collector defers|A request carries the sender's group count, and waits until the running round has such a map|
|Exit of a command|Never wait; a detached process; wait up to 1 s|Wait, but only if it sent material. A short `get` deletes its log, which holds only counts|

## Volume

Bytes for each operation on 40 nodes, from the growth of the files less the idle rate. One run of each version: 25,005 reads at 1,667/s, and 6,660 overwrites at 333/s from one client.

| |Format 1|Format 2|
|-|-|-|
|Read, nodes|490|81|
|Read, client|32|0|
|Write, nodes|2,189|1,973|
|Write, client|1,104|661|
|Idle node, per second|302|180|
|Design load, per day (extrapolated)|2.2 TB|1.08 TB|

By record sizes, the parts are:

|Change|Per day|
|-|-|
|Counts for votes, commits and heartbeats|−0.69 TB|
|10 bytes instead of 53 for a share sent to a client|−0.60 TB|
|Erasure records, which the audit needs to drop a write|+0.16 TB|

Counts alone would not have reached half: shares for clients were a third of the log, and no claim constrains them. Counting those too would save another 0.14 TB, but `audit --path` could no longer list reads. Digests of 8 bytes would save 0.15 TB, and weaken `matching`. The margin is small: 150 refreshes a second add about 0.04 TB. The next saving is a shorter erasure record.

## Wrong guesses

- Counts for each block would not have helped a gateway, whose blocks hold about one write to 28 of 600 nodes. Counts therefore span a checkpoint interval.
- An idle writer used to write nothing. The audit cannot tell that from a lost tail, so every writer now signs each 5 s.
- The first test of a collector's outage timed out. A command that wrote during the outage had exited, so nobody shipped its log, and the proof waited two margins before it reported a gap. The next command with that identity, or `log ship`, ends the gap.
- `node replace` was to send a statement and nothing else. That fails while a collector is down. The audit therefore also takes the certificate of a later incarnation as the order, which a node cannot forge either.
