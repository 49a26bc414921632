# Simultaneous joins can exceed a provisioner's daily limit (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Joins through several collectors at once can exceed the [daily limit](../../docs/reference/joins.md) of a provisioner, within its site.

**Cause.** Each collector counts the joins that it knows, and collectors do not order theirs.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
