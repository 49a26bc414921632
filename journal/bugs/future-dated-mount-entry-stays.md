# A future-dated mount setting of an earlier release overrides later ones (open)

**Found by** a model, by reading the code.

**Symptom.** If a site with a fast clock stored it before the upgrade, it outranks each later change whose read missed or rejected it. A lower `max_versions` then evicts retained versions.

**Cause.** Its version is its writer's clock. [The fix](fast-site-clock-overrides-mount-change.md) dates only new entries.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
