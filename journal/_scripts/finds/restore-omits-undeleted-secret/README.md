Class: a valid restore is refused (O3). Regression of c9aa39f0.

Trigger: delete a secret, take a full backup, undelete it, take another full backup, and restore the directory of both. All clocks are right.

Expected: the secret is restored, exit code 0. Actual: it is omitted, a clock is blamed, exit code 4.

Cause: `mayFollow` in internal/admin/migrate/chain_conflict.go takes a deletion for later than the same version undeleted.

Repeats: 2 of 2 at e5a7c0e6; the control passes. Fixed for format 4; two chains of format 3 still show it.
