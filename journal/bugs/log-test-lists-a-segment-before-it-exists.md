# A test of damaged logs listed a segment before it existed

**Found by** a model tester, who repeated the unit tests on an overloaded machine.

**Symptom.** `TestDamagedLogFailsUntilDeclared` panicked with an index out of range, which ends all tests of its package.

**Cause.** `msglog.Open` creates the first segment in the background, and two cases listed the files of a log that was open and had never synced. A delay of 50 ms in `createSegmentFile` reproduces it.

**Fix.** They list the files after the restart, which closes the first life. They damage the same file at the same point, and their assertions are unchanged. They pass with that delay. The other callers of `listFiles` sync or close the log first, or tolerate an empty list.

**Test.** `audit.TestDamagedLogFailsUntilDeclared`.
