# Under the goal `site`, an uninherited batch stops writes of keys with one group in the failed region

**Class:** availability. **Promises:** F1 (only "keys with two groups there refuse writes"), O8, C8.

**Trigger.** Goal `site`. East fails just after `rebalance` has published a batch, before the target has inherited.

**Expected.** A moving key range with one group in east has 3 previous groups, so its target can inherit, and puts succeed.

**Actual.** The puts of such ranges fail while east is down, 13 to 14 points more of all keys than after the inheritance. They end as 501 (indeterminate) after about 15 s, instead of a refusal. Reads succeed, also after those puts. `status` reports the fraction.

**Cause.** `pullPreviousPrimaries` (`internal/redundancy/catchup/inherit.go`) fails the whole batch if one key range lacks donors. 20d31fd9 works around that only under the goal `region`.

**Repeats.** 2 of 3 at 29be1446 (15 of 19 and 17 of 22 secrets). The third run's kill came after the inheritance, by its writable fraction, and the script now kills sooner. The control passed once.

**Fix.** Inherit by key range, or put only ranges with the same tolerable outages into one batch. Otherwise state it among the limits.
