# A paused holder's late receipt left a permanent gap

**Found by** a model reviewer, by reading; one run with 8 paused nodes did not show it. A test in virtual time does.

**Cause.** A node that resumes signs a checkpoint before it has read its connections. The audit took its log as complete, and dropped an erased write together with the send. The receipt came a round later, and lacked that send for good.

**Fix.** A write with a send that has no receipt stays until the holder's log shows that it has read the messages of that time, which the audit already tracked for restarts.

**Test.** `audit.TestWriteAwaitsTheBufferedReceiptOfAPausedHolder`.
