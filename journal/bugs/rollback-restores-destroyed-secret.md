# A rollback restored a secret after its destroy

**Found by** a model tester, at 9494dd22.

**Symptom.** A destroy or purge during `rollback` returned 204, and the secret was readable afterwards, on 24 or more of 600 paths.

**Cause.** The restoring put required only the version number, which every deletion keeps. The undelete of its source had no condition.

**Fix.** Each step requires the [revision](../revision.md) of its plan. A soft-deleted source is read without an undelete, so a failed put no longer leaves it readable.

**Test.** `integration.TestRollbackUndoesNoConcurrentDeletion`, `TestEveryKindOfChangeIsLinearizable` and `model/revision.pml`.

**Cost.** A concurrent change of the settings also fails the path; a repeated run restores it.
