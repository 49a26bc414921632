# One lying node can delay the renewal of spares (open)

**Found by** a model, by reading the code.

**Symptom.** A node that lies about its backlog can use the whole [renewal rate](../../docs/reference/refresh.md#renewal-of-spares) of a gateway.

**Cause.** A gateway divides its rate by the backlogs that nodes report, and cannot verify them.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
