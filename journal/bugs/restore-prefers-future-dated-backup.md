# One backup under a fast clock hid all later ones

**Found by** a model tester: a restore returned old values for as long as the clock had been ahead.

**Cause.** Chains were ordered by the exporting host's clock.

**Fix.** Segments carry the median of that clock and those of the sites, and a choice by an evidently wrong time is refused. See [the order of backups](../restore-order.md).

**Cost.** `DigestReply` has one more field.

**Tests.** `migrate.TestOneWrongClockHidesNoChain`, `migrate.TestEvidentlyWrongTimeDecidesNothing`.
