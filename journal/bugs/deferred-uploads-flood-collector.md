# Deferred uploads flooded a collector that was already behind

**Found by** a run of 807255cb with 600 nodes, 4 collectors and 60,000 writes a second, which is 160 MB/s of log. Each collector received 310 to 350 MB/s while it stored under 90.

**Cause.** Each sender repeated a deferred request of 1 MiB every second, and the collector read and discarded it.

**Fix.** After a failed or partly stored upload, a sender that will retry offers one frame, which is the header at offset 0. The collector decides by the time of the first frame, so the pacer learns the same from it. Once that frame is stored, full requests follow in the same round: a window costs up to two more small requests, and at most one full request is discarded for it.

**What the first version broke.** A sender that has paused across the [cutoff](late-log-fills-collector-permanently.md) may add 2 s of log, but that held for one request. With one frame in it, the checkpoint that shows the resumption could have stayed with the sender. This was found by reading. The collector now remembers the end of those 2 s.

**Tests.** `collector.TestSenderOffersADeferringCollectorOneFrame` counts the bytes on the collector's connections: without the fix, two retries sent 1.37 MB. `TestResumptionSpansSeveralRequests`. The large run was not repeated for this entry.
