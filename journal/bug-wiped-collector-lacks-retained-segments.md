# A wiped collector does not receive retained segments again (open)

**Found by** a model tester, by reading; a test with two collectors confirmed it.

**Cause.** A sender identifies a collector by its address. If a collector loses its disk while the other is down or behind, senders do not repeat the segments that it had confirmed, although they retain them for the other. By reading, running processes of 669c360 behave alike; [the marks](bug-dead-collector-starves-healthy-collector.md) extend that to later processes.

The other collector still receives those segments, so a copy of its data directory is complete once it has caught up.

**Options; none was built.** Asking each collector again before a deletion would resend the whole backlog, because a collector cannot tell a pruned segment from a lost one. A fix needs an identifier of the collector's data directory in its replies and in the marks, checked before any deletion. There was no time to build and check that.

**Test.** `collector.TestWipedCollectorLacksRetainedSegments`, expected to fail.
