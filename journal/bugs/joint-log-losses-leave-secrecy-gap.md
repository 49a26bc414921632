# Logs that are lost together leave a permanent gap in the proof of secrecy (a limit)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It takes two members of a group and a node of another site, or a client and a node. The [audit](../../docs/reference/audit.md#ended-and-lost-logs) reports the gap. Both campaigns with all faults ended with one.

**Cause.** All records of an exchange can be in the unshipped tails of those logs. See [the narrowing](k24-losses-within-one-margin.md).

**No fix is possible.** The gap is the true verdict. `audit.TestLeakAmongLogsThatAreLostTogetherIsAGap` seeds a leak in each case: a client sends a node 8 shares, and a member sends its item to another site. With the logs shipped, it is a violation. With them lost, no record of it remains.

**Rejected.**

- *More witnesses* raise the number of logs that must be lost, and never remove the case.
- *Shipping before each send* makes every write and repair wait for a collector.
- *A bound on the rank.* Three lost nodes can add at most 2 to a site's rank of 4, so one such event cannot break `secrecy`. But the additions of several events add up for a write that is never refreshed, so the bound would be spent after two events. `one_stripe_per_site` would keep its gap anyway.

**State.** Stated in [the threat model](../../docs/reference/threat-model.md#what-no-audit-can-show).
