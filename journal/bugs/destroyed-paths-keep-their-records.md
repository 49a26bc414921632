# A destroyed path keeps its name and record for ever (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** They stay on 40 nodes, and [use space](../../docs/sizing.md). Over its life, a cluster also has at most 64 sites, 1,024 groups and 4,096 revoked keys.

**Cause.** The record keeps an old disk from reviving the secret, and nothing bounds the age of such a disk. Identifiers of sites and groups are never reused.

**State.** Not fixed. The expected-to-fail test is `integration.TestPurgedPathKeepsItsRecords` (the first 30 s).
