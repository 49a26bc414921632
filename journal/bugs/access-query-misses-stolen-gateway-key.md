# `access query` can miss the use of a stolen gateway key (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [does so](../../docs/guide/access.md) in the 45 s before a real request for the path, and for a few seconds after it. Access logs are not tamper-evident.

**Cause.** The query matches the nodes' reads with a gateway's requests by path and time alone.

**State.** Not fixed. The expected-to-fail test is `accessquery.TestStolenKeyThatReadsShortlyBeforeARequestLeavesNoGap`.
