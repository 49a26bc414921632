# A handoff never returns to a spare for a home that refuses it

**Class:** ineffective fix (a98e77f), false documentation. **Promises:** docs/reference/repair.md:87 and CHANGELOG.md:45, which extend R12.

**Trigger:** site 0 returns from an outage, and one member has a full disk.

**Expected:** after 10 s of refusals, that member's slots go to spares and the handoffs end.

**Actual:** 77 to 91 of about 115 stripes stay handed off, for 130 s in the longest run. All return within seconds once the disk has space.

**Cause:** the worker discards the `Target` of a node's `CommandMove`, and computes it again from its own `IsReachable` (`internal/delegation/worker.go:104`). A refusing home is reachable, so no spare is named. `TestReturnUsesASpareForAHomeThatKeepsRefusing` passes because its mock of `Submit` commits `command.Target` directly.

**Repeated:** 3 of 3, at 9ca38a5 and 6ba982f. The control passes. The released program lacks this feature and does not claim it (read, not run).

**Elsewhere:** a home outside its epoch (read only). With `DEAD=1`, the member stays stopped: most stripes return, but 5 to 12 remain, in 3 of 3 runs of up to 121 s. The released program leaves 9. That cause is unknown.
