# A catch-up can forget a vote that invalid proposals have replaced (open)

**Found by** a model, by reading the code.

**Symptom.** If every donor has replaced its vote for a write by a different lone proposal of an expired or revoked key, a node without its disk drops them all, and neither regains its vote nor abstains. No loss of a write was shown.

**Cause.** A catch-up refutes each proposal by itself. See [the design](../abstention.md).

**State.** Not fixed. The expected-to-fail test is `catchup.TestCatchUpForgetsAVoteThatLoneProposalsHaveReplaced`.
