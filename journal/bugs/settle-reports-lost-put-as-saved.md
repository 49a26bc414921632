# `SettleWrite` reported a lost put as saved

**Fixed. Found by** a model tester of [the commit of lost writes](../lost-writes.md).

**Symptom.** All servers died during puts, while three sites had slow disks. Those sites then returned to snapshots. `SettleWrite` succeeded for 14 of 29 and 17 of 28 indeterminate puts, of which none was readable.

**Cause.** The fourth site had their commits, so they counted as finished. The repeated command found its decision, and no holder was asked.

**Fix.** `verifyRepeatedPuts` checks the items of each put that the adopted state already holds. Without 8 verified shares the put stays indeterminate. The state does not change, so neither does the protocol that the model checks.

**Test.** `register.TestCommittedPutIsSettledOnlyWithItsItems`.

**Cost.** One round trip to the holders, beside the other checks of the ballot, if a put is repeated after its commit.

**Fixed later:** [a put that its own batch has evicted](evicted-lost-put-is-settled-as-saved.md), and [the predecessor of a committed put](partly-committed-put-ends-predecessor.md).
