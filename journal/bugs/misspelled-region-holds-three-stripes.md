# A misspelled region can hold 3 stripes, so its loss destroys secrets (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** The region limit compares names, apart from case and punctuation. Stripes that an earlier release placed also stay until [`rebalance`](../../docs/operations/grow.md#correct-a-sites-region-or-name) moves them.

**Cause.** The map is the only source of a site's region. [Commands that lift the limit](k4-region-limit-without-consent.md) now need consent.

**State.** Not fixed. The expected-to-fail test is `placement.TestMisspelledRegionHoldsThreeStripes` (the first only).
