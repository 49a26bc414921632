# `access query` can miss the use of a stolen gateway key (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [does so](../../docs/guide/access.md) within 45 s of a real request for the path. Access logs are not tamper-evident.

**Cause.** The query matches the nodes' reads with a gateway's requests by path and time alone.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
