# Two concurrent changes of the mount were mixed

**Found by** a model reviewer, by reading. A test then confirmed it.

**Symptom.** `max_versions` 10 without `cas_required`, and 1 with it, were both acknowledged. The mount then had 10 with `cas_required`, which no order of the two gives.

**Cause.** Each field has its own entry. Two changes get one version within a millisecond, or after an entry that is dated in the future. The higher value then won in each field.

**Fix.** A random ID of the change precedes each value, and so decides every tie alike. The version is chosen once for a change.

**Rejected.** One entry for all fields would lose one of two concurrent changes of different fields.

**Cost.** 16 bytes in an entry. No release has written the subjects that get them.

**Test.** `integration.TestConcurrentChangesOfTheMountAreNotMixed`.
