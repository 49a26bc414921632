# A client deleted a segment whose end the collector had discarded

**Found by** a model tester, by reading [the discard](../collector-disk.md), and then [on real processes](../_scripts/finds/silent-client-deletes-discarded-log/scenario.py). A gateway uploaded a finished segment and was paused. The collector discarded its last third. When the gateway continued 62 minutes later, by shifted clocks, it deleted the segment, and the audit kept a gap in its log although no disk was lost.

**Cause.** After an hour of silence, a collector prunes the copy of a client's open chain. It recorded every pruned copy as wholly consumed, and for 10 minutes told a sender so, whatever the size of the sender's file.

**Fix.** A copy is consumed only as far as the state has read it. A sender with a longer file sends it again, and the same run ends with every claim proved.

**Test.** `audit.TestSilentClientsSegmentIsConsumedOnlyAsFarAsItWasRead`.
