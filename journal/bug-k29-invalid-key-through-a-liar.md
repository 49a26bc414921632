# A revoked or expired key works through a liar

**Found.** A model reviewer found it by reading the code; see [lying-nodes.md](lying-nodes.md). The test shows a worker that runs the delete of an expired signer.

**Cause.** A worker checks neither expiry nor revocation of a relayed command. A proposer also adopts any signed proposal of one node, because an unresolved proposal outlives its certificate.

**Open.** No fix was built. A check of expiry in the worker alone would leave the same power through a forged proposal. A fix needs revocations in every proposer, and a catch-up that drops an unwitnessed proposal of such a signer, which can be the last copy of a chosen write. Expected to fail: `delegation.TestWorkerRunsACommandOfAnExpiredSigner`.
