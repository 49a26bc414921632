# A restarted site is proved without its logs

**Found by** a model tester: script `restarted-site-is-proved-without-logs`. All claims were proved while 10 serving nodes had shipped nothing since their restart, and `matching` failed when the logs arrived.

**Cause.** A closed or declared chain counted as complete forever. Only the node's own group revealed a later life.

**Fix.** The audit keeps for each node a lower bound on the arrival of its last message at any other node: the receiver's previous periodic checkpoint, or the one before a pause. A bound over 5 s past the chain's end or declaration holds the proof. So does an epoch that the closed chain never promised.

**Rejected.** A tolerance of one time margin would prove a minute without evidence. Waiting for every closed group would end all proofs while a site is stopped. A client's send is no evidence, because it is logged even if the node is down.

**Cost.** If a receiver's clock is over 5 s ahead, the proof waits for a cleanly stopped group until it restarts or is declared. The saved state and extracts have format 3.

**Open.** A whole group that restarts at once is noticed only 5 to 15 s after its stop. Closing that needs the chain's identity in the handshake and in the peers' logs: `TestImmediateRestartOfAGroupIsProvedWithoutLogs`.

**Tests.** `TestLifeWithoutALog`.
