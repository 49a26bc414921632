# Blind spots under a proof (partly open)

**Found by** a model, by reading.

**Fixed.** A deleted last life without a replicated checkpoint now shows by its epoch: `TestLifeWithoutALog`. A corrupt block that only compactions read left the status at "proved". It now fails every round until the state is reopened: `TestCorruptBlockInACompactionFailsTheNextRound`. The cost is that a transient corrupt read needs a restart of the collector.

**Failed attempt.** Failing rounds only at 8 sublevels never triggered in the test, probably because the database also merges tables inside level 0.

**Open.** The continuous audit takes a client's late item of a dropped write for a new write, and compares pads within one round only. Both need a record that never expires: at the design load, 346 million write IDs a day, and one record for each term of a degraded read. Neither was attempted. `TestContinuousAuditMissesLeaksOfForgottenFacts` is expected to fail.
