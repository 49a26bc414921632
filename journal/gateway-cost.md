# The gateway's own cost

A profile of saturated reads (`perf`, 3 cores of a busy machine) put about 15% of a gateway's CPU time in the code that only a gateway has, apart from its socket calls and handshakes: 6% in `net/http`, 4% in the access log, and the rest in the handler, metrics and token check. A gateway is 40% of a read, so nothing here can gain over a tenth of the whole.

|Change|Gain by itself|
|-|-|
|One goroutine and one timer for each batch of the access log, not each record; no reflection|From 4.3% of the samples (reads) to 2.0% (the mix). The workloads differ, so this is only an indication|
|Objects are validated by `jsontext`, and strings skipped with `IndexByte`|A get of a 64 KiB object: 499–577 to 71–91 µs. Its put: 349–653 to 191–200 µs. At 256 B: 2.5–2.6 to 0.6 µs, and 1.7–3.1 to 1.3 µs. Three alternating runs. The benchmarks store bytes, so they never showed this|
|The load generator sends on the calling goroutine, not through `http.Transport`|289 and 279 to 224 and 167 µs of its CPU time for each read, in alternating runs. **This is no gain of the product:** compare two versions with one generator|

Not tried: another HTTP server. It could save at most the 6% above, and would lose HTTP/2 and the check for a disconnect.

Between the interfaces, the largest gap is still the CLI's: 39% of a put's samples are its 40 TLS handshakes, and page faults are 14%. [interfaces.md](interfaces.md) explains why they stay.
