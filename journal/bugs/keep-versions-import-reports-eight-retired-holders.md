# `import --keep-versions` gave every secret 8 retired holders

**Found by** a model tester, at 9494dd22.

**Symptom.** `status` asked for action on 562 writes of a new cluster, and gateways refreshed them all. A future creation time instead hid a secret from `refresh --before`.

**Cause.** The imported creation time also dated the split, so every disk seemed newer.

**Fix.** An import stores its writer's clock too. `Value.GetSplitTime` takes the earlier of that and the voters' time. The age of a stable version and the test for a replaced key ring no longer use the imported time either.

**Test.** `register.TestImportedTimeDecidesNothing` and `TestVotersBoundTheSplitTime`.

**Cost.** 8 bytes for each imported version. One that the previous release has imported needs [a refresh](upgrade-keeps-future-split-time.md): its record is signed, and has no other time.
