# Abstaining nodes can block the writes of a path permanently (open)

**Found by** a model, by reading the code.

**Symptom.** If 7 members in each of 3 groups [abstain](../../docs/reference/register.md#abstention) for a path, its writes fail, and no command ends that. It takes a revoked or expired key, a holder of its proposal in each of those groups, and their restart while two groups lack members.

**Cause.** A node that cannot verify a proposal abstains until the next ballot, and that ballot needs the nodes that abstain. See [the design](../abstention.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
