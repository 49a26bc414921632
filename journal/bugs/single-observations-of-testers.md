# Minor faults of roles, patches, imports and key rewrites were each seen once (open)

**Found by** model testers, on the binary of 9494dd22.

**Symptom.** Restoring a role's lowered `--max-ttl` revives its tokens. 900 concurrent patches of 469 KB took a gateway to 2.5 GB. `import --keep-versions` replaces an invalid `created_time` by the present, and refuses a backup with a version above 2^48. After the loss of a writer key ring, `keys writer rewrite` fails for paths that keep a version under it. By reading, a patch also misses a `cas_required` that the mount gets during its attempt.

**Cause.** Not investigated, and not repeated on later code.

**State.** Not fixed, and not tested.
