# A restarted member with a full disk blocked its neighbours' repair

**Found by** a model tester, whose script was lost. A new attempt (fill a disk, write, restart that member, replace another) passed on 7359ca7 too, so the fix is not confirmed on real processes.

**Cause, by reading.** A member that never catches up stays awaited. That postponed every order with 4 helpers, and delayed each scan by up to 2 minutes.

**Fix.** [The postponement is bounded](bug-waiting-spare-repair-blocks-home-repair.md), and the wait for a member spans epochs. The first scan still waits.

**Tests.** `repair.TestHomeRegainsItsItemBesideAnUnusableMember`, `TestMemberThatNeverCatchesUpDelaysOneScanOnly`.
