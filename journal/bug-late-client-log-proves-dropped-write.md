# A late client log proves material of a dropped write

**Open. Found by** a model tester who checked bd9530d, in one run and a unit test. A gateway's log was declared lost. A spare received an item of its write, which was then overwritten and dropped from the state. After all stores were restored, that spare received a second item. When the gateway's log arrived, the audit exited with 0.

**Cause.** `hasOrigin` accepts the old sends for a record that lacks the dropped holders.

**bd9530d widened it.** Before, the false proof needed the log to arrive within the margin, and an item without a recovered receipt. That commit stays: [its bug](bug-recovered-receipts-violate-matching.md) permanently accused honest nodes after an ordinary power loss, while this one needs a false statement of loss, restored stores and a leak.

**No fix was tried.** The state could keep the latest time of a write that it dropped without its client's sends. An earlier send that matches only recovered receipts would then be no origin.

**Test.** `audit.TestLateClientLogProvesMaterialOfADroppedWrite` is expected to fail.
