# The gateway's own cost

A profile of saturated reads (`perf`, 3 cores of a busy machine) put about 15% of a gateway's CPU time in the code that only a gateway has, apart from its socket calls and handshakes: 6% in `net/http`, 4% in the access log, and the rest in the handler, metrics and token check. A gateway is 40% of a read, so nothing here can gain over a tenth of the whole.

|Change|Gain by itself|
|-|-|
|One goroutine and one timer for each batch of the access log, not each record; no reflection|From 4.3% of the samples (reads) to 2.0% (the mix). The workloads differ, so this is only an indication|
|Objects are validated by `jsontext`, and strings skipped with `IndexByte`|A get of a 64 KiB object: 499–577 to 71–91 µs. Its put: 349–653 to 191–200 µs. At 256 B: 2.5–2.6 to 0.6 µs, and 1.7–3.1 to 1.3 µs. Three alternating runs. The benchmarks store bytes, so they never showed this|
|The load generator sends on the calling goroutine, not through `http.Transport`|289 and 279 to 224 and 167 µs of its CPU time for each read, in alternating runs. **This is no gain of the product:** compare two versions with one generator|

Not tried: another HTTP server. It could save at most the 6% above, and would lose HTTP/2 and the check for a disconnect.

Between the interfaces, the largest gap is still the CLI's: 39% of a put's samples are its 40 TLS handshakes, and page faults are 14%. [interfaces.md](interfaces.md) explains why they stay.

## The access log's sync after a read

A read awaited the sync of its record after its shares had arrived, and first the sync in progress. On the one disk that 120 nodes share, that wait had a p99 of 7 to 60 ms, and the reads' latency followed it. The record holds the outcome, so it cannot be written earlier. A read now logs a `started` record, as a change does, and awaits only that.

|Read p50/p99 in ms, and stolen CPU seconds|Run 1|Run 2|Run 3|
|-|-|-|-|
|77f9c0e7|58/282, 50|36/72, 2|38/80, 16|
|With the start record|34/69, 27|29/55, 0|46/127, 69|

These are alternating runs of `rack-loss-benchmark` with 10,000 secrets and `none:4800:0`. The host withheld CPU time in four of them, so only the second pair is clean, and the ranges overlap. The costs are twice the log's size, and that a power loss can take a read's outcome and version.

Not built: overlapping syncs, which would save at most half of the wait and make a failed sync hard to attribute; and a zero-filled file, which needs no metadata write but breaks `tail -f`.

## What remains of the gateway's own cost

A CPU profile of one gateway with 200 readers, at about 200 µs for each read on a busy machine:

|Part|Share of the gateway|
|-|-|
|The client: reader, transport, sharing|45%|
|Writing the response, nearly all in the kernel|15%|
|Reading and parsing the request|7%|
|Access log, with its writes|5%|
|The read with which `net/http` detects a disconnect|3%|
|Response headers and the first buffer of a large body|4%|
|Socket deadlines|2.5%|
|Handler, token check, base64 and metrics|About 5%|

A gateway is about half of a read's CPU time, so removing every row but the first two would gain about 15%. Twice Vault's reads cannot come from here. In a write, `net/http`, the handler and the JSON take about 10% of the gateway.

Applying a deadline only when a call may block, instead of 9 times for each request, gained nothing: 73.6 and 71.4 µs for a read of a store in memory before, and 76.2 and 73.4 µs after, in alternating runs on a busy machine. It was not committed.
