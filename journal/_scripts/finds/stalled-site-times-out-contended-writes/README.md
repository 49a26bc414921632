# A stalled site times out contended writes

Class: refusal. Promises: C8, C14. Model-labelled. The tester's script was lost; a model developer wrote this one.

**Trigger.** Four clients put to 16 paths, and the disks of one of 5 sites are limited to 2 operations a second.

**Expected.** Every put succeeds.

**Actual.** In 1 of 3 runs, some puts failed after 5 s with "too few nodes can store or vote". `FAULT=pause` did not show it.
