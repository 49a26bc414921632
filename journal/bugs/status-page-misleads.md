# `status` and its page can give wrong advice or outdated facts (open)

**Found by** a model tester, in a browser, which also saw "1 items" and a cut column on a small phone.

**Symptom.** In a site's partition they blame a gateway's load, and after a wiped site they point to the audit. For 30 s after a fault they say that requests fail. Gateways that answer 503 count as ready, a dead collector removes the last proved time, and one late item replaces the last repair. By reading, the monitor misses a fork of the map beside another problem, and an audit without a state can report a false gap.

**Cause.** Not investigated. The last two are described with [the monitor](monitor-hides-stripes-in-removed-group.md) and [the audit](later-restart-shortens-an-overdue-gap.md).

**State.** Not fixed. The expected-to-fail test is `status.TestDeadCollectorsRemoveTheLastProvedTime` (the collector only).
