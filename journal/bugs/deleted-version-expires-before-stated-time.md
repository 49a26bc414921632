# A deleted version was erased before the time that `get` stated

**Found by** a model tester, without a fault.

**Symptom.** For a version that was both soft-deleted and replaced, `get --version` said that an undelete restores it for 7 days. It was erased at its earlier expiry as a replaced version.

**Cause.** `DeletedError` had only the retention of the deletion. `history` took the earlier of both.

**Fix.** The error takes its time from the history.

**Test.** `integration.TestDeletedErrorStatesTheExpiryOfAReplacedVersion`.
