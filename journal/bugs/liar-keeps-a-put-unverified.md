# One liar can keep a put with 7 shares unverified (open)

**Found by** a model, by reading the code; see [lost writes](../lost-writes.md#what-remains-by-reading).

**Symptom.** An unfinished put has lost all but 7 shares, and a liar reports an eighth that it never sends. Reads time out until the next put.

**Cause.** The liar sends the replies of an honest eighth holder, and a ballot may not fetch shares to test them. A plain read must refuse a put with 7 shares in any case. The liar only replaces that refusal, and the mark of a lost put, by a timeout.

**State.** No fix was tried. Marking the put as lost would refuse the reads of one whose eighth holder is honest.

**Test,** expected to fail: `register.TestLiarKeepsAPutWithSevenSharesUnverified`.
