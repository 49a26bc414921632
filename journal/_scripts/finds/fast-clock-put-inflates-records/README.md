# One put under a fast clock makes records grow on every gateway

**Class:** does not heal; performance only.

**Promises:** C12, and register.md ("Results are kept for 3 s").

**Trigger:** one gateway's clock is 30 days fast during one put, and is corrected. Later it writes one path 2,200 times. A second gateway writes that path once, and another path 2,200 times.

**Expected:** 10 s later, a put of that other path costs what it does in the control: 181 kB of node writes, median 9 ms.

**Actual:** 8,864 kB and 53 ms.

**Cause:** `NewTimestamp` (`internal/cluster/coordinator/coordinator.go:121`) keeps one maximum for the process, which then advances 1 µs a call. `getDecisionTime` (`internal/core/register/command.go`) follows a birth that is over 60 s ahead, so no decision ever ages. Each path that the process writes keeps up to 2,048 decisions in every proposal. At that bound its fence enters the future, and `RetryWrite` passes the time to each later writer.

**Repeats:** 2 of 2; the control passes.

**By reading:** it lasts for the 30 days, because a restarted gateway takes the time from a fence again. Future births also void the 30 s bound on a relayed command (`delegation/worker.go:52`), and extend K25 to clients with correct clocks.
