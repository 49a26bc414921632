# An interrupted delete blocked a client without the delete right

**Found** by a model tester. Without a worker, every `Replace` of a `read+write` client stayed indeterminate after a partition had interrupted a delete.

**Cause.** Paxos makes the client adopt the unfinished deletion. Its conflicting command leaves that value, and each node that lacked it denied the accept. A `read+delete` client met the same check after an interrupted put.

**Fix.** An accept carries an *origin*: the lowest signed proposal of the same value in the promises. A node permits the value if it would permit the origin as a write-back, and the origin is above its committed ballot, so that an old deletion cannot be replayed.

**Rejected.** A flag by which the proposer declares a value as adopted would let any writer delete.

**Cost.** One byte in each accept. An accept with an origin holds two states, and a node that lacks the value verifies one signature.

**Open.** Nodes do not store the origin. If the completing ballot is interrupted too, after it has replaced every copy of the origin, or if the origin's signer has expired or is revoked, the path still needs a worker or a client with both rights. Storing the origin beside the accepted proposal would close the first case, with a new record format.

**Tests.** `integration.TestWriterCompletesAnInterruptedDeleteWithoutAWorker` and `TestOriginPermitsOnlyItsOwnUnresolvedValue`. `TestTwiceInterruptedDeleteBlocksAWriterWithoutAWorker` is expected to fail.
