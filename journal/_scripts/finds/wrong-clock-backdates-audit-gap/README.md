# A wrong clock backdates a gap, so `audit --since` proves a period that contains it

Found by a model tester at 06ac0273. Needs a C compiler.

**Class:** false verdict. **Promise:** B3, "the message log proves it"; `ref/audit.md`: two members' lost logs are a `gap`.

**Trigger.** The collector's clock is 90 s slow, or one site's is 90 s fast (`TRIGGER=site`). 25 s later comes the time T. 3 s after T, two members of one group lose their disks. The clocks are corrected, and `audit --since T` runs.

**Expected.** `NOT PROVED`, as with right clocks.

**Actual.** Exit code 0 and `PROVED from T`. "The findings concern the time until" the moment at which the clock went wrong.

**Cause.** While a log's times are in the collector's future, `audit/chain.go:444` freezes `EndedAt`. The scan dates each installation of an epoch by that (`installation{*event, s.state.EndedAt}`), so it is a lower bound, too early by the whole duration of the wrong clock. `epochs.go:316` uses it as the upper bound of the affected period. New since 3b48239c.

**Repeats.** Collector 2 of 2, site 1 of 1. `CONTROL=1` and `TRIGGER=outage` pass.

`python3 overlap.py BINARY` shows a second symptom, without `--since`: simultaneous losses in two sites give `secrecy` as `reconstructed`, not `gap` (2 of 2; its control passes).
