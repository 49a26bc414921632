# The first operation of a client

## Problem

`BenchmarkInterfaces` showed the library and HTTP within about 10 to 40 ms of the floor across 12 sites. The CLI was the worst gap: 600 ms for a put and 340 ms for a get, where the floors with two handshake round trips are about 280 and 120 ms. A new client has no connection and no round trip estimate.

The machine was shared, with a load average of 85 to 170 on 32 cores, and identical CLI runs differed by 100 ms. Cells are the medians of 3 alternating runs of 7 iterations at 256 B, in milliseconds. Each run draws new paths.

## Changes, each on top of the previous one

|Change|Get before|Get after|Put before|Put after|
|-|-|-|-|-|
|`Pool.Close` skips a dial that only calls wait for|334, 359, 342|371, 304, 271|616, 616, 602|631, 596, 565|
|A read asks every unmeasured primary group (the two series ran side by side)|371, 304, 271|243, 263, 196|631, 596, 565|586, 589, 598|
|A write dials all 10 members of each group at its start|248, 263, 255|222, 182, 240|570, 596, 640|429, 451, 424|
|No collection below 16 MiB|222, 182, 240|179, 238, 214|429, 451, 424|407, 411, 397|
|All four, in a later series|273, 330, 167|220, 197, 209|524, 553, 558|409, 383, 449|

The third change does not touch reads, so its get columns show the noise. The gain of the first is within that noise; it is kept because the second always leaves dials in progress.

- **Reads.** All unknown groups tied at 100 ms, so the key chose two of the four. Asking all four ends the read with the two fastest, without a cache file of estimates. It costs 8 more handshakes: without delay, a get rose from 69, 58, 61 to 185, 80, 75.
- **Writes.** `strace` showed 28 connections at the start and 12 after the accept. The commit notice goes to the spares too, and `Close` waited 160 ms for their handshakes. The early dial also overlaps the message log's fsyncs.
- **Collections.** `gctrace` showed 3 in a get and 4 in a 64 KiB put; now 0 and 1. Without delay, against `GOGC=100`: get 75, 78, 67 to 53, 52, 34; put 225, 230, 205 to 190, 175, 61.

Without delay, all four together: get 70, 46, 46 to 53, 52, 34; put 284, 217, 243 to 190, 175, 61.

## Wrong guesses and options not taken

- I first blamed the 12 late dials on the 300 ms vote timeout, and added 100 ms to the queueing estimate of an operation that dials. Puts stayed at 693, 608, 611 against 586, 589, 598. It was not committed.
- Package initialization is 9% of the CPU time of a get, and its largest part (Prometheus) takes 1 ms. Handshakes are 27%. Initialization is unchanged.
- A 64 KiB put sends 28 full-size items. Splitting and hashing them takes 3 ms of the client's CPU, and the rest of its profile is mostly TLS and system calls.
- TLS resumption was not tried: it keeps the round trips and would put tickets on disk.
- `import` used 1.8 ms of client CPU for each secret, a third of it in system calls. It shares the write path and has no cost of its own that stands out.

## The revoked keys

The CLI was still the worst gap: on 4 busy vCPUs a get took 57 to 73 ms against 3 to 7 ms in the library, whatever the size. A new client spent 3 ms in `Open`, 25 ms in the get and 4 ms in `Close`, and handshakes were half of its CPU time. A get made 22 to 26 of them, because each client pulled the revoked keys from a whole group at its start. A read needs that list only for the signature of an unfinished write, so the pull now starts on demand, at the first call to the signed set, or after 200 ms. A get makes 16 handshakes. A put is unchanged: it needs its 40 voters, and 5 members of more than half of the sites.
