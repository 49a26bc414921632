# `access query` can miss the use of a stolen gateway key (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [does so](../../docs/guide/access.md) from 5 s before a real request for the path until 7 s after it. Access logs are not tamper-evident.

**Cause.** The query matches the nodes' reads with a gateway's requests by path and time alone.

**Narrowed.** The window was 45 s around any record. A share must now lie between the start and the outcome of one request, with 5 s for clock skew and 2 s for the node's block: `accessquery.TestStolenKeyThatReadsBetweenRequestsLeavesAGap`. A node that answers later than that is now always a gap.

**Rejected.** Counting shares: the read log merges those of one second, a request may ask a node twice, and the thief can ask the other 8 holders.

**What a fix needs.** A random identifier of each request in the access log, the read message, the node's log and the read log. That changes three formats, and adds about 4 B to the 10 B and 5 B of each share. It was not built.

**State.** Not fixed. The expected-to-fail test is `accessquery.TestStolenKeyThatReadsShortlyBeforeARequestLeavesNoGap`.
