# A resumed restore kept the settings that it was to replace

**Found by** a model tester: after a kill and a repetition, `import --overwrite --state` exited with 0, and 61 and 73 of 1,500 paths had the wrong settings.

**Cause.** The value and the settings are two writes. Once a run had started the put, the next took any settings for a later change, and accepted them silently if the backup had the defaults.

**Fix.** Before its first write, a run records which settings it is to replace, as it does for the value. A later run replaces those, and reports any others. The defaults of a saved secret now also conflict with other settings without `--overwrite`, as the manual says. The model test had missed the bug, because it repeated its restores without a state file; it now uses one.

**Cost.** 24 bytes and one more sync in the state for each path whose settings are replaced.

**Tests.** `migrate.TestResumedRestoreReplacesOnlyTheSettingsThatPrecededIt`, `migrate.TestRestoresFollowTheModel`.
