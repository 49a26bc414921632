# A future-dated mount setting of an earlier release overrode later ones

**Found by** a model, by reading the code.

**Symptom.** If a site with a fast clock had stored it before the upgrade, it outranked each later change whose read missed or rejected it. A lower `max_versions` then evicted retained versions.

**Cause.** Its version was its writer's clock, and [the first fix](fast-site-clock-overrides-mount-change.md) dated only new entries.

**Fix.** A change now writes to another subject of the signed set, which a reader prefers whatever the versions are. The old subject applies until then. The format of the entries is the same.

**Limit.** Until the first change of that setting by this release, the entry still takes effect when it spreads, as any indeterminate change may.

**Test.** `integration.TestFutureDatedMountSettingOfAnEarlierReleaseOverridesNoChange`.
