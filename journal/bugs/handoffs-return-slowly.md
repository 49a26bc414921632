# Handoffs return more slowly than an outage creates them (open)

**Found by** a model, in a measurement.

**Symptom.** They returned at about 330 a second, or 17 for each busy gateway, while an outage creates 1,333. At full size, 3.3 million of 3.4 million were left at the end of the run. By reading, a return whose commit notices are all lost can wait 30 minutes, and a member that runs another's return step cannot list a secret for renewal.

**Cause.** Each return needs a gateway's ballot. See [the design](../handoff-returns.md).

**State.** Partly fixed: [batches](../handoff-returns.md#batches) return 864 to 1,046 a second on 120 nodes under load (`delegation.TestReturnsWithEqualVotersShareABatch`). At [full size](../where-the-time-goes.md#the-fourth-run), 540,000 fell by 750 to 2,100 a second under load, and to 14,000 within 9 minutes. The rest is open. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
