# A put that 669c360 left uncommitted is unreadable from two sites

**Open. Found by** a model tester, once, with a draft of the script. The writer died within 100 ms of its acknowledgement, no worker ran before or after the upgrade, and two sites then failed.

**Cause, by reading.** A read needs a commit or a write quorum, and only a ballot commits an accept from before a restart. The stored state is that of an [interrupted writer](bug-interrupted-writer-blocks-read-with-two-sites-down.md), whose test it shares. No fix was attempted.
