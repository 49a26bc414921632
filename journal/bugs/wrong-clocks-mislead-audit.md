# Wrong clocks on nodes gave the audit a false verdict

**Found by** two model testers, in campaigns with shifted clocks. `matching` was violated under offsets of 90 s, 2 days and 8 days, and a proof reached the present although 7 nodes, whose clocks had been a year ahead, had been refused for 50 s.

**Causes.** The audit took each time in a log as true.

1. A time in the future made a log look complete up to then.
2. A receipt without a send became a permanent violation once the sender's log was a margin past the receipt's date. With a slow receiver or a fast sender that held at once, while the send was still being shipped.
3. By reading, and then in a test: a life that started before its certificate's validity had "no valid header".

**Fix.** A time over one margin ahead of the auditor's clock is no evidence, so the proof waits for that node. The hash chain covers the period once the clock is right again. A collector accuses a running sender only when its log has passed the round that first missed the send, which needs no clock of the receiver.

**On real processes,** with [15 nodes 90 s slow and 15 two days fast](../_scripts/finds/wrong-clocks-mislead-audit/scenario.py) through four site outages, 32ddcf31 reported 562 false violations, and the fix proved the run. One run each.

**Rejected.** *Clamp a future time to the present:* it overstates a log whose backlog is being shipped. *Refuse the uploads of a wrong clock:* the same frames arrive after its correction.

**Cost.** A forged receipt is reported one margin later, and the proof waits at it meanwhile. A node whose clock is over a minute ahead stops the proof, as one whose clock is behind already delayed it.

**Limit.** Where a log is lost, its overlap with other losses and with receipts is still judged by clocks. A fast time that is already past when the collector first reads it cannot be recognized. `sharevault audit` has a deadline, so it can still report a send that is in transit; that finding is not saved by a collector.

**Tests.** `audit.TestTimesOfAFastClockDoNotAdvanceTheProof`, `TestWrongClockAccusesNoSenderWhoseLogIsInTransit`, which also finds a forged receipt and `TestLifeThatStartsBeforeItsCertificateIsProved`.
