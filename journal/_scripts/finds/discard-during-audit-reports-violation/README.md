# `audit` reports a violation for frames that the collector has discarded

Found by a model tester, at aee5db28.

- **Class:** false verdict. **Promises:** S13, S14.
- **Trigger:** the collector's disk runs short while `sharevault audit --logs COLLECTOR` waits for the proof. Needs root for tmpfs.
- **Expected:** no violation, and a proof once the disk has space.
- **Actual:** `log_integrity` is violated for over 50 intact logs, in 2 of 2 attempts.
- **Cause:** `scanSegment` (`internal/audit/chain.go`) takes a copy that is shorter than what the command has read as damage.
- **Control:** `CONTROL=1` does not fill the disk.
