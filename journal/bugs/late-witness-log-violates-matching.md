# The late log of a witness violated `matching`

**Found by** a model tester, at 9494dd22.

**Symptom.** A node crashed while its group returned stripes, and restarted after those secrets were destroyed. The audit accused another node, for good, of sending an erased write.

**Cause.** A drop awaits only the logs of holders and receivers, but the copy of a witness counted as a new send.

**Fix.** A send that only a witness has logged accuses nobody of that. It is a gap if both ends can lack their own records.

|Option|Result|
|-|-|
|Await all members of both groups|Rejected. One dead, unreplaced node would keep every later write of its group: about 7 GB a day at full size|
|Ignore a copy that is older than the proof|Rejected. A paused witness logs its copy at any later time, which a unit test confirmed as a second trigger|

**Test.** `audit.TestWitnessOfADroppedWrite`, which also requires that a real send of an erased write is still found.
