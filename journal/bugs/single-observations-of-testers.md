# Minor faults of imports and key rewrites were each seen once (open)

**Found by** model testers, on the binary of 9494dd22.

**Symptom.** `import --keep-versions` replaces an invalid `created_time` by the present, and refuses a backup with a version above 2^48. After the loss of a writer key ring, `keys writer rewrite` fails for paths that keep a version under it.

**Cause.** Not investigated, and not repeated on later code.

**State.** Not fixed, and not tested.
The observations on [roles](raised-max-ttl-revives-tokens.md) and [patches](patch-memory-and-mount-settings.md) are fixed.
