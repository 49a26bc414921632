# `refresh --before` once reported fewer secrets than were written

**Found by** a model tester. Once, on an overloaded machine, `refresh --before` exited with 0 after 388 of 400 secrets.

**Cause.** A gateway that renews a secret after the cutoff makes it no longer due. [A script reproduces the short count](refresh-misses-secrets-after-partition.md), and the logged renewals account for the rest. The original run left no logs, so its cause is inferred.
