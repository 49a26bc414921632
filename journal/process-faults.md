# Faults of the process and its host

Each fault below ended a server, stalled it, or let it report falsely. The fixes have one home each, so that a new server command gets them: `daemon`, `tcp`, `diskio.IsDescriptorError`.

## Signals and output

Go ends a process on SIGHUP, and on a write to a broken descriptor 1 or 2. systemd counts both as clean, so `Restart=on-failure` left it down. Servers now ignore both, and units have `Restart=always`.

That leaves a blocked reader: `slog` holds one mutex during its write, so a full pipe stalls every goroutine that logs. `O_NONBLOCK` was rejected, because the flag is shared with every process that has the pipe, and a short write tears a line. Output goes through a 1 MiB queue instead. The cost: SIGKILL or a panic loses the lines that are still queued.

## Descriptors

The accept loop already survived EMFILE. The node died when the store opened its next segment and took the error for a disk failure.

|Option|Verdict|
|-|-|
|Treat EMFILE as a full disk|The writer has a retry path only for some calls. A directory sync needs a descriptor too, and its failure is fatal in the writer and twice in the compactor|
|Wait inside the store's file system calls|Chosen. The store sees a slow disk, which it already handles. fsync never returns EMFILE, so a failed fsync stays fatal|
|Limit connections by a count|Needs the number of all open files, which changes with the segments|
|Close accepted connections with a high descriptor number|Chosen as well. The kernel assigns the lowest free number, so one comparison keeps the top eighth for files and dials|

Reading the code found a second fault: a summary that could not be opened counted as corrupt, and the segment was scanned without it. Open does not wait, because a limit that is too low at the start should end the process with its error.

## Name resolution

Time to connect by name, with two mock nameservers in a network namespace, of which the first is silent. `options rotate` gave the same figures.

|Dialer|Result|
|-|-|
|Resolution inside the 1 s timeout|Fails after 1.0 s|
|Resolution with a long timeout|5.0 s, which is a client's whole operation timeout|
|All nameservers at once after 200 ms (chosen)|0.20 s in 3 of 3 dials|

Each hedged lookup is a standard resolver whose dial function refuses all nameservers but one, so nothing parses `resolv.conf`. If all are silent, the previous answer serves; TLS authenticates the peer in any case.

## Readiness and health

A flag that the last access record failed is not enough for `/readyz`: the load balancer then sends no request, so the flag never clears. The probe therefore appends a record itself. It repeats the failed one with a longer outcome, because a short record could fit in the last block of a full disk.

One node with a full disk fails no put, but makes `status` unhealthy. It is not a problem of its group until fewer than 7 members can store, because a group problem blocks `node drain`, which the operator needs to change that disk.

## AES without instructions

The standard library then indexes tables by key bytes, in AES and in GHASH. A bitsliced AES of our own would need its own GCM as well, and could not reach `crypto/tls`. ChaCha20 would change the stored formats and the masks that helpers must derive alike. Processes refuse to start instead, with an override for hosts that run no untrusted code.
