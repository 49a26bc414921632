# One late log fills a collector, which then refuses that log (open)

**Found by** a model tester, who cut a gateway off from a collector with a disk of 14 MiB, for 60 s at 50 puts a second. The proof did not resume afterwards. 669c360 has the bug too.

**Cause.** The audit saves each receipt whose send has not arrived. The [pacer](bug-collector-backlog-fills-disk-permanently.md) waits only for senders that reach it, so the other logs and that state take all space. The collector then refuses every log, including the one that would release the state.

**Options rejected on paper; none was built.**

- *Admit the awaited log into the reserve.* The state has already taken the reserve.
- *A second reserve for frames near the end of the proof.* The proof can need much later frames: two time margins of every node's log after a client dies, or the header of a node's next life after an outage of any length. Refusing those would permanently stop collectors that work today.

A fix needs the audit to tell the collector which frames it awaits. There was no time to build and check that.

**Test.** `collector.TestFullCollectorRefusesTheLateLog`, expected to fail. It shows the refusal, without an audit.
