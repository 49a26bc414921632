# A gateway accepted a destroyed token table again

**Found** by a model tester. After `destroy sys/tokens` and a rollback of the nodes, a discarded token worked at a running gateway.

**Cause.** The verifier compared only versions, and a destroy keeps the version.

**Fix.** Once a version is erased, the verifier refuses every other state of it. A soft delete is exempt: `undelete` legitimately restores that version, and a gateway cannot tell this from a rollback.

**Cost.** None.

**Tests.** `token.TestDestroyedTableDoesNotReturn`.
