# Restarting nodes with full disks left a permanent gap in the audit

**Found by** a model tester, 2 of 2 runs. Three members of a group had full disks and were restarted in turn. No disk was lost, but 7 claims had a gap.

**Cause.** A member confirms an epoch without waiting for its log, and a stop discards what a full disk has not taken. The audit counted each member without a record of the promise as one whose log was lost. A power loss of two members in that moment has the same effect.

**Fix.** In the audit. Material is logged durably before it is sent, and after the promise in the same chain. A member whose log is unbroken at that time and lacks the promise has therefore sent nothing. It still counts beside a member whose log is really lost, from which it can have received.

**Rejected.** Confirming only after the sync: 4 full disks would then leave a group without an epoch, and each epoch would wait for one more sync.

**Test.** `audit.TestEpochThatTwoFullDisksHaveNotLoggedIsProved`. The tester's script passes.
