# Read errors erased an intact unfinished put

**Fixed. Found by** a model tester of [the commit of lost writes](../lost-writes.md), by reading and then on real processes.

**Symptom.** A gateway died between the accept and the commit of 4 puts, and reads returned them. `pread` then failed with EIO in three sites for 3 s, while a ballot ran. All 4 were marked as lost, and their items erased. 9494dd22 lost none.

**Cause.** `HandleItemCheck` reported "no item" after any failed read. That had been the safe side while a failed check could only abort a ballot, or omit a put that nobody had read. The mark of a lost put made it evidence for an erasure.

**Fix.** The report has no epoch, and so says nothing, unless a read proves the absence. The ballot then pins the predecessor, and a worker verifies the put later.

**Wrong guess.** The first scripts rarely showed it: a node restarts at its first unreadable record, about 2 s into the fault, so the ballot must come before that.

**Test.** `repair.TestItemCheckReportsOnlyAProvedAbsence`.

**Cost.** A second lookup for an absent item.
