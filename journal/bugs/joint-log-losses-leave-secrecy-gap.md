# Logs that are lost together leave a permanent gap in the proof of secrecy (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It takes two members of a group and a node of another site, or a client and a node. The [audit](../../docs/reference/audit.md#ended-and-lost-logs) reports the gap. Both campaigns with all faults ended with one.

**Cause.** All records of an exchange can be in the unshipped tails of those logs. See [the narrowing](k24-losses-within-one-margin.md).

**State.** Not fixed. The expected-to-fail test is `audit.TestThreeLogsThatAreLostTogetherLeaveAGapInSecrecy`.
