# Overload uses up spares without any fault (open)

**Found by** a model, in a measurement.

**Symptom.** A saturating import left 1.3 million stripes without a spare, and caused 36 million rebuilt items. A network cut of over 2 s also uses spares. Until their renewal, such stripes are not repaired after a death.

**Cause.** Neither a writer nor repair can tell a starved node from a failed one. [An earlier fix](k17-overload-uses-spares.md) covers only late homes; [the run](../where-the-time-goes.md) came later.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
