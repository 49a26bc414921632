Class: wrong answer (B2, V14). Gap of 95aea4fa.

Trigger: `rollback --to-time` with a time between two puts of a path by `import --from-vault --keep-versions`. That interval is milliseconds, or lasts until an interrupted import is repeated.

Expected: no read returns Vault's outdated version. Actual: the rollback exits with 0, and reads return it.

Cause: `planStep` in internal/admin/rollback/plan.go does not see the marker, and its copy lacks it.

Repeats: 2 of 2 at e5a7c0e6; the control passes. Fixed.
