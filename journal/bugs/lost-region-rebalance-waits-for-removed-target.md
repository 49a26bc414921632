# `rebalance --lost-site` waits for the group that it has just removed

**Found by** a model tester. A region was lost during moves into it, and each run stalled for its timeout in `inheriting_votes`.

**Cause.** After each batch, the run waited for the target of every move, also of those that a later batch would replace.

**Fix.** It awaits no removed target, and replaces those moves first.

**Test.** `rebalance.TestInheritanceAwaitsNoRemovedTarget`.
