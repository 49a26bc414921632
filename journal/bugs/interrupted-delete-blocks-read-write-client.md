# An interrupted delete blocked a client without the delete right

**Found** by a model tester. Without a worker, every `Replace` of a `read+write` client stayed indeterminate after a partition had interrupted a delete.

**Cause.** Paxos makes the client adopt the unfinished deletion. Its conflicting command leaves that value, and each node that lacked it denied the accept. A `read+delete` client met the same check after an interrupted put.

**Fix.** An accept carries an *origin*: the lowest signed proposal of the same value in the promises. A node permits the value if it would permit the origin as a write-back, and the origin is above its committed ballot, so that an old deletion cannot be replayed.

**Rejected.** A flag by which the proposer declares a value as adopted would let any writer delete.

**Cost.** One byte in each accept. An accept with an origin holds two states, and a node that lacks the value verifies one signature.

**Second fix.** If the completing ballot was interrupted too, it could replace every copy of the origin. A node now verifies the origin and stores it beside the accepted proposal (record format 4), and returns it in a promise and to a reader's write-back. That costs one signature check for each accept with an origin. Catch-up does not copy it.

**Third fix.** If the origin's signer had expired or was revoked, the path needed a worker or a client with both rights. Accepting that origin would give a revoked key the power to delete through any writer, and omitting the deletion is unsafe if a read has returned it. But the voters that hold the deletion accept the writer's proposal. A node that would deny it now asks the other voters, and accepts it if two members of one group have. Any later ballot would adopt such a proposal, so the writer gains no right, and no rule of the register changes.

Asking for witnesses of the origin was rejected by reading: the writer's own attempts replace it on its holders. A denied accept of a client that may propose now costs up to 78 calls and 0.3 s, within that client's task limit.

**Tests.** `integration.TestWriterCompletesAnInterruptedDeleteWithoutAWorker`, `TestWriterCompletesATwiceInterruptedDeleteWithoutAWorker`, `TestReaderWritesATwiceInterruptedDeleteBack` and `TestOriginPermitsOnlyItsOwnUnresolvedValue`. For the third fix, `TestWriterCompletesTheDeleteOfARevokedSignerWithoutAWorker` and `TestOneHolderOfADeletionPermitsNoWriterToRepeatIt`.
