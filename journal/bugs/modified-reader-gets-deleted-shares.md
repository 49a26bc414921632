# A modified client could read soft-deleted versions, and can read replaced ones (partly open)

**Found by** a model, in the manual, which stated it as a limit. With `read` alone, a client that named the write ID got 16 shares of a [soft-deleted](../../docs/reference/deletion.md) secret.

**Cause.** The client enforced the deletion. A holder checked only the right to read the path.

**Fix.** A holder withholds a write that is soft-deleted in both its committed and its accepted state, unless the sender may write the path, and so could undelete it. That includes the terms of a degraded read. It also closes the way of `read+delete` to a replaced version, which it could only make the soft-deleted latest.

**Test.** `integration.TestOnlyAClientThatMayUndeleteObtainsSoftDeletedShares`.

**Cost.** A holder that has missed both the accept and the commit of an undelete withholds its share from a read-only certificate, until it [fetches that commit](missed-undelete-refuses-read-only-client.md).

**Open.** With `read` and `write`, a client proposes a replaced version as the latest, and reads it [without `history`](../../docs/reference/threat-model.md#a-modified-client). `integration.TestWriterWithoutHistoryObtainsAReplacedVersion` shows it. Refusing that one proposal would not suffice: a holder that lags cannot tell it from an honest one, and the client can refresh the version under a new write ID first. It needs voters that verify each state against its predecessor, which was not attempted.
