# Wrong clocks on nodes can give the audit a false verdict (open)

**Found by** a model tester, in campaigns with shifted clocks.

**Symptom.** Each was seen once: `matching` was violated under offsets of up to 2 days, and a proof reached the present although 7 nodes, whose clocks had been a year ahead, had been refused for 50 s.

**Cause.** Not investigated. The audit assumes a bounded skew, and future times in frames may make a log look current.

**State.** Not fixed, and not tested.
