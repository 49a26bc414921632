# Deployment, replacement and upgrades

All figures are from one machine whose 16 cores were shared with other work, at load averages of 30 to 80.

## The first start of a cluster

A node with an empty disk must catch up, and a new cluster has nothing to catch up from. The local cluster writes a marker file into each data directory.

|Option|Result|
|-|-|
|Put the marker in each bundle|Rejected. Configuration management copies a bundle again after a wipe, and that node would then vote and answer "not found" without a catch-up|
|A `format` command on each host|Rejected for the same reason: it ends up in a playbook that runs whenever the directory is empty|
|`bootstrap`: an operator's message, sent only if every node is reachable and has no record|Chosen. It is safe to repeat at any time. It names the node's start, so a delayed message cannot reach a wiped node|

The marker stays for the local cluster, which creates the directories itself. `init` for 600 nodes on 120 hosts takes 0.28 s in memory, and 0.09 s when nothing is new.

## One layout

A bundle is a subset of the cluster directory, with the same relative paths, and `dev up` calls the same generator. So every command that takes `--dir` works on both. Two mistakes followed from treating the cluster directory as the only source of files. Installing a refreshed bundle would have restored a node key that the host had rotated; `install-host` now replaces a node key only together with its certificate key. And node names counted the live groups of a site, so they would have shifted after a group's removal.

## A replaced machine that still runs

Write and read quorums can intersect in exactly one member index. If the write counted the replacement and the read counts the old machine, the read is stale. Before, evidence of a replacement spread only after the replacement had started. None of the rejected options was built.

|Option|Result|
|-|-|
|Replies carry the group's incarnations|Insufficient: the other 7 nodes of the read may be exactly those that missed the write and the replacement|
|The old machine needs a lease to answer reads|Makes safety depend on clocks, and reads on the old machine's group|
|The replacement votes only once every read quorum has an informed node, which informs the client|Correct, but a replacement then waits for other sites, and each read and listing needs a check and a restart|
|No key for the replacement until the old machine confirms its revocation, or the operator states that it is off|Chosen. The default never yields two machines. It costs a flag for a dead machine|

A refused connection was first meant to count as proof that the old machine is down. It is none: the name may already point at the new host while clients keep their connections to the old one.

`--id` is required because no state tells a retry from a second failure of the same node. Without it, a script's retry would revoke the healthy replacement.

## Draining

40 nodes in 4 sites on loopback, 300 operations a second for 12 s, while nodes restart one after another. Three alternating runs; no request was refused in any.

|Stop|Read p99, ms|Write p99, ms|
|-|-|-|
|SIGKILL|68, 113, 168|173, 230, 219|
|SIGTERM with the drain|42, 56, 48|53, 96, 69|

The drain also makes each restart 0.3 s longer, so fewer fall into a run, and some of the gain is from that. An explicit leave message was not added: the closed connection already starts a new epoch in about 54 ms.

The upgrade test refused one put in one of its first 9 complete runs. Six runs with diagnostics did not repeat it, so its cause is not proved. Reading the client showed a way to it, which `TestIdleClientWritesAtTheNextStepOfAnUpgrade` reproduces every time. A client avoids a node that it saw catching up until a probe returns, and only an operation sends the probe. Two such nodes of the previous step and two stopped ones left 6, and the put was refused at once. A rekey that outlasts the 0.5 s for which votes wait has the same effect. A write that was refused after avoiding a reachable node is now retried twice, 350 ms apart. Refusals for unreachable nodes alone stay immediate.

## Mixed versions

The upgrade test was also run from release archives of earlier commits:

|From, to|Result|
|-|-|
|563fe4c, 925d16f: 104 Go files differ, with new message types|2,898 operations succeeded, none refused, audit proved|
|e4887a2, 267637f: a field was added to the layout of a command|Writes ended indeterminate, and the test failed. No format had been released|

The second run is the change that the compatibility rule forbids, and shows that the test detects it. The default previous release is the same source with the portable arithmetic, so it cannot.

## The map service

hashicorp/raft identifies a voter by an ID, but dials an address and does not check who answers. A server that lost its disk would vote again under its old ID, and with one lagging server could elect a leader that lacks a committed map. So the ID is random, stored beside the votes, and sent as the TLS server name; `TestWipedServerDoesNotVote` covers that case.

Three idle servers use 0.7% of a core together, about as much as one idle node, and 19 MB each. `dev up` does not wait for their election.
