# One late log fills a collector, which then refuses that log

**Class:** does not heal. **Promises:** S19, S14, B3.

**Trigger:** a gateway cannot reach the collector for 60 s at 50 puts a second, while the nodes can. The collector has 14 MiB, as in `collector-backlog-fills-disk-permanently`. The gateway's collector address is then corrected.

**Expected:** the proof resumes.

**Actual:** the state of unmatched receipts takes the reserve. The collector answers 503 to the gateway whose log would release that state, and the nodes' backlogs grow. Its database repeats "no space left on device". Nothing improved in 45 to 60 s.

**Cause:** the pacer (`internal/collector/pacing.go`, `advanceWindow`) waits only for senders that reach it, and never delays recent frames. `admitFrames` (`space.go:44`) keeps no space for an awaited log. This is failed attempt 1 of the fix's journal entry, by another trigger.

**Repeated:** 2 of 2 at cd656d6 (100 s and 60 s of load). The control passes on the same disk. 669c360 has the bug too.

**Elsewhere (not run):** a site or node that is cut off from the collector alone, and a log that waits 10 minutes behind a bad sector.
