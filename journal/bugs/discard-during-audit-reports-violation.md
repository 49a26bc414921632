# `audit` reported a violation for frames that the collector had discarded

**Found by** a model tester, by reading [the discard](../collector-disk.md), and then [on real processes](../_scripts/finds/discard-during-audit-reports-violation/scenario.py). The collector's disk ran short while `sharevault audit` was waiting for the proof. The command reported `log_integrity` as violated for over 50 intact logs, in 2 of 2 attempts. The collector saved no finding.

**Cause.** The command continues a snapshot of the state, and reads ahead of the collector. The collector discarded frames that only the command had read. Its next round took each shorter copy as damage.

**Fix.** For a preview, an intact copy is damaged only if it lacks a block that the snapshot has read.

**Rejected.** *No discard while a preview runs,* as for pruning. The discard sizes the collector's next round, so a command could then make the state fill the disk.

**Test.** `audit.TestPreviewAcceptsTheDiscardOfBlocksThatOnlyItHasRead`, which also finds the loss of a consumed block.
