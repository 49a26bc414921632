# Polls of dead workers take tasks

**Found.** A model reviewer traced a failed simulation seed to it; see [the reviews](not-shipped/lying-nodes.md).

**Cause.** A node holds a poll for 10 s. After a worker restarted, the poll of each dead predecessor took one command, which then waited for a timeout.

**Open.** Expected to fail: `delegation.TestPollsOfDeadWorkersTakeNoTaskAfterARestart`.
