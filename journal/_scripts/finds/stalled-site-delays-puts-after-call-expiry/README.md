# After 30 s, a stalled site delays every put by 3 s

**Class.** Availability (C10, C12, C18). A regression of 5f517237.

**Trigger.** The file system of one site's nodes is frozen for over 30 s. The nodes still answer pings. A gateway of another site serves 20 puts a second.

**Expected.** Puts hand off the stripe at once, as they do from second 4 to 30.

**Actual.** From second 31 or 32, the median put takes 3.1 s until the thaw. With 6e39494b it takes about 40 ms.

**Cause.** Calls expire after 30 s, and `recordReplyTime` (`internal/cluster/coordinator/execution.go`) then calls `CancelReply`, which erases the only evidence of the stall. The members look prompt, handoffs spend the spare budget, and each put then waits `maxStoreDelay`.

**Repeats.** 2 of 2.

**Elsewhere.** A lost connection erases that evidence too.
