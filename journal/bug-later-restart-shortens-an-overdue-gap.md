# A later restart shortens an overdue gap

**Found by** a model tester, 2 of 2 runs. Three nodes in two sites were killed and excluded, restarted while the collector was down, and were killed before their first checkpoint. One restarted again 11 s later. With a time margin of 5 s, `secrecy` was `reconstructed`, and a `gap` in the control. The overall verdict stayed NOT PROVED.

**Cause.** For a node that is out of service, `checkLaterLife` starts the overdue gap at the latest evidence.

**Open; no fix was tried.** The gap should start at the earliest evidence. Announcements have that time, but the state keeps only the latest message. Starting at the end of the last chain would also cover the time for which the node was cleanly stopped.

**Leads.** Audits of the same logs without a state violated `matching`, which was not investigated. By reading, an audit without a state can report a gap for a node that was declared lost before `--until`, if the log of its later replacement is absent.

**Test.** `audit.TestLaterRestartShortensAnOverdueGap` is expected to fail.
