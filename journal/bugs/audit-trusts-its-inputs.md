# The audit can prove secrecy although it was broken (a limit)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [assumes](../../docs/reference/audit.md#what-the-proof-assumes) that restored disks are declared, removed groups stay off, and no two nodes collude. It does not report an omitted receipt, or one repeated mask. Its saved state is unsigned, and cannot be recreated.

**Cause.** The proof compares the logs of senders and receivers, and has no other evidence.

**Attempt.** A spare that omitted the receipt of a second slot was still found, from the sender's record. Only a leak that both ends omit stays hidden.

**No fix is possible.** An audit is a function of its records, and each case leaves the records of a correct history.

- *Collusion.* Both ends run the unchanged program, and exchange their items over a connection of their own.
- *An undeclared restore, or a removed group that runs.* A run that reaches a collector or another site is found from its announcement. One that reaches neither, and whose disks are then restored, leaves nothing.
- *An omitted receipt* changes no span, because the send counts as received.
- *One repeated mask.* A mask is derived from the pair's key and the whole transcript, whose digest is logged and checked. A helper that repeats a mask anyway is modified, and can log the identifier that it should have used. Only a proof about the mask's bytes would show that, and the log must not hold them.
- *The state.* Whoever can edit it has the collector's key and program too. Recreating it needs the logs, 1 TB a day. The second collector is the remedy for both.

**State.** Stated in [the threat model](../../docs/reference/threat-model.md#what-no-audit-can-show). `audit.TestSeededLeakIsFound` covers what one truthful end shows.
