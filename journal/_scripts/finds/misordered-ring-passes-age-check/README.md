# A ring that 8881aac has merged shows a removed key as the newest, and a second merge trusts it

Class: lost data (recoverable from the outdated ring), false success. Promises: A18, B1. Unlikely: it needs two undocumented uses of `add --from`.

**Trigger.** Rotate from A to B. One host missed it. A current host runs `keys writer add --from OUTDATED_RING`, which gives `[B*, A]`. The outdated host runs `add --from` that ring, which gives `[B, A*]`, then `put` and `keys writer rewrite`. Adding two saved rings oldest first gives the same false order (seen by hand).

**Expected.** Both refuse.

**Actual.** Both exit with 0. The cluster's ring reads none of 6 secrets.

**Cause.** internal/writerkey/ring.go:118 (`RestoreKeys`) stores "age unknown" as "newest", and lines 111-117 read the other file's order as proof of age. It is a remainder of `merged-outdated-ring-breaks-all-secrets`, not a regression.

**Idea.** Mark keys of unknown age in the file, or give each key a generation.

**Repeated.** 2 of 2. The control (no first merge) passes, 1 of 1.
