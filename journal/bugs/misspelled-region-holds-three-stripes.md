# A region with two unlike names can hold 3 stripes, so its loss destroys secrets (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** The region limit compared names, apart from case and punctuation, so `esat` was a region beside `east`. Stripes that an earlier release placed also stay until [`rebalance`](../../docs/operations/grow.md#correct-a-sites-region-or-name) moves them.

**Cause.** The map is the only source of a site's region. [Commands that lift the limit](k4-region-limit-without-consent.md) need consent.

**Fixed for typing errors.** Two regions are refused if one added, omitted or changed letter, or two swapped ones, in a word of 4 or more letters turn one into the other. `status` reports such a map. The cost is that a few true pairs, such as `apse1` and `apne1`, need other names. `placement.TestRegionThatIsOneTypingErrorFromAnotherIsRefused` shows it.

**No fix exists for a wrong name.** Take sites in the regions `a a b b x`. The input is the same whether `x` is a third region, or another name of `a` or of `b`. A placement is safe in all three cases only if it gives `x` no stripe, and that would waste each true third region. With 3 true regions, a site with the name of another one of them is just as invisible.

|Other option|Why it was not built|
|-|-|
|Put a site that is alone in its region beside at most one stripe of each other region|It needs 3 other regions, changes the placement of correct clusters, and misses a wrong name that two sites share|
|Infer regions from round trips|They show distance, not shared power, networks or jurisdiction. They also do not exist when `init` places the first stripes|

**Test.** `placement.TestMisspelledRegionHoldsThreeStripes` is expected to fail, now with `atlantic` for `east` (the name only).
