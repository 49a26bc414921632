# Losses within one margin count as simultaneous (open)

**Found by** the promise check, which since 4ebc47d waits 64 s between disk losses, and still does.

**Cause.** A death in another site overlaps a double loss if their times differ by less than the margin.

**Rejected.** Epochs order the events of one group only. Between sites, logs have only counts of messages, and a client's send bounds the offset of a node's clock in one direction only. A smaller margin would be unsound. A fix needs new evidence, such as checkpoints that are replicated between sites; it was not attempted.

**Fixed.** The comparison omitted undeclared tails, so `secrecy` was reconstructed although both ends and the witness could be lost: `TestUndeclaredRemoteLossLowersSecrecy`. The cost is a gap until such a log arrives.

**Tests.** `TestLossesWithinOneMarginCountAsSimultaneous` is expected to fail. `TestLeakBetweenTwoLostTailsIsAGap` shows that the gap in the other 7 claims is the true answer.
