# A paused peer makes a declared loss a violation

**Class:** false violation. **Promises:** S16, B3. The delay exceeds the documented `--time-margin`, but Known issues omits it.

**Trigger:** a node is wiped with an unshipped checkpoint, and declared lost. A peer that received the checkpoint logs it over 1 minute after the statement, because it was paused. The script stops the collector to keep the checkpoint unshipped. It first showed in a mixed-fault run, probably through a stalled disk.

**Expected:** reconstructed.

**Actual (4f512e8):** `log_integrity` is violated ("lacks its checkpoint at block 6, which a peer holds"), and 8 claims are gaps. On the mixed-fault run, `audit --time-margin 3m` prints PROVED.

**Cause:** `audit/evaluate.go:185` dates the checkpoint no earlier than the peer's block minus the margin, so the statement appears to precede it.

**Smallest safe fix:** document it. A later `--lost` statement clears it (by reading). A code fix could cap that time at the start of the owner's next life, but must keep S18.

**Control:** a pause of under 10 s.
