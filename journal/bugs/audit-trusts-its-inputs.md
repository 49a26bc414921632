# The audit can prove secrecy although it was broken (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [assumes](../../docs/reference/audit.md#what-the-proof-assumes) that restored disks are declared, removed groups stay off, and no two nodes collude. It does not report an omitted receipt, or one repeated mask. Its saved state is unsigned, and cannot be recreated.

**Cause.** The proof compares the logs of senders and receivers, and has no other evidence.

**Attempt.** A spare that omitted the receipt of a second slot was still found, from the sender's record. Only a leak that both ends omit stays hidden.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
