# A handoff never returns to a spare for a home that refuses it

**Open.** **Found by** a model tester who checked a98e77f, which was meant to fix this part of [failed-link-stops-refresh](bug-failed-link-stops-refresh.md). With one full disk, 77 to 91 of about 115 stripes stayed handed off.

**Cause.** The node now requests the spare, but the worker computes the spares again from its own reachability, because the node may lie. A refusing home is reachable.

**Failed attempt.** a98e77f changed only the node. Its test, `TestReturnUsesASpareForAHomeThatKeepsRefusing`, commits the request without a worker, so it covers only that half. The worker needs its own evidence of the refusal, such as the home's answer to a probe.

**Test,** expected to fail: `TestWorkerNamesNoSpareForAReachableHome`.
