# `refresh --before` once reported fewer secrets than were due (open)

**Found by** a model tester.

**Symptom.** Once, on an overloaded machine, `refresh --before` exited with 0 after 388 of 400 secrets. Background renewal had probably refreshed the others.

**Cause.** Not established.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
