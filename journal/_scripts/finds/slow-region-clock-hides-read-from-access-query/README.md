# Slow clocks in two sites hide a read from `access query`

Found by a model tester at 06ac0273. Needs a C compiler.

**Class:** false success; security. **Promise:** A16. The guide's list of what the query misses has no clocks; the changelog asks for clocks within 5 s only for the matching of gateways.

**Trigger.** The clocks of two sites, as of one region, are 90 s slow. A long-lived library client reads a secret from those two. The clocks are corrected, and the query covers the true time of the read.

**Expected.** The certificate is listed, or a gap is reported.

**Actual.** Exit code 0, no reader and no gap.

**Cause,** by reading. `accessquery/query.go` (`includesRead`) trusts each node's date of a share, which precedes `--since`. `coverage.go` takes a segment for covering all times between its ends, although its clock has stepped.

**Repeats.** 2 of 2 runs, in which 1 of 12 and 1 of 24 paths were missed: only reads that both sites serve are. A fresh `get` was always listed. `CONTROL=1` passes.
