# A modified client can read soft-deleted and replaced versions (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** With `read` it gets the shares of a [soft-deleted](../../docs/reference/deletion.md) secret. With `write` too, it gets a replaced version [without `history`](../../docs/reference/threat-model.md#a-modified-client).

**Cause.** The client enforces these rules. A holder checks only the right to read the path.

**State.** Not fixed. The expected-to-fail test is `integration.TestReaderObtainsTheSharesOfASoftDeletedSecret` (the first only).
