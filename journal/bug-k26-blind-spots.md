# Blind spots under a proof (partly open)

**Found by** a model, by reading.

**Fixed.** A deleted last life without a replicated checkpoint now shows by its epoch: `TestLifeWithoutALog`.

**Open.** The continuous audit takes a client's late item of a dropped write for a new write, and compares pads within one round only. Both need a record that never expires: at the design load, 346 million write IDs a day, and one record for each term of a degraded read. Neither was attempted. `TestContinuousAuditMissesLeaksOfForgottenFacts` is expected to fail.
