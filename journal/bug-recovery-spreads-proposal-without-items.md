# A restart spread a refused proposal, which committed without its items

**Found by** a model tester. Writers paused after their stores, three sites returned from snapshots one at a time, and only the fourth accepted the late proposals. Two sites then restarted. Version 2 committed with 4 shares and replaced version 1, for 24 of 24 secrets.

**Cause.** A group recovery copies another group's accepted proposal, because the group may have lost a vote for it. A later ballot counted these copies as possible votes, and so adopted the write without a check of its items. `renewVote` turned them into votes as well.

**Test.** `register.TestCopiesOfARefusedProposalCommitItWithoutItems`, expected to fail.
