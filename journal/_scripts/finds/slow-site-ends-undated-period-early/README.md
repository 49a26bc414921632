# A site that shares the collector's slow clock lets `audit --since` prove a period with a gap

Found by a model tester at d8b6ecce. Needs a C compiler.

- **Class:** false verdict. **Promise:** B3, and "A finding of that period lasts until the correction" (`docs/reference/audit.md`).
- **Trigger:** the collector and site 0 are 90 s slow. After the time T, two members of site 1, whose clocks are right, lose their disks. The other sites are then cut off, and the clocks are corrected before that ends.
- **Expected:** `audit --since T` gives `NOT PROVED`.
- **Actual:** exit code 0 and `PROVED from T`.
- **Cause,** by reading: a round that reads only site 0's blocks takes that for the correction (`internal/audit/undated.go:49`). It saves the slow time as `Until`, which precedes `From`, so the finding keeps its early date.
- **Possible fix:** end a period only when the logs that had future times have possible ones or are lost, and never before `From`.
- **Repeats:** 2 of 2, at d8b6ecce and 863a50c2. `CONTROL=1` omits the partition, and passes.
- The skew exceeds the audit's stated margin, as does that of the bug that 5c90908f fixes.
