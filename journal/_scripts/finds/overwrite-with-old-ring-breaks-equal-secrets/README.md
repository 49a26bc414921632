# `import --overwrite` with an outdated writer ring makes intact secrets unreadable

Class: LOSS (recoverable by hand with the old ring), and false success. Promises: O4 ("skips equal secrets"), O3. **Regression** between 9defd8c and 332d64c, from the fix of `restore-stops-at-lost-secret`.

**Trigger.** No fault. Rotate the writer key. Restore a current backup with `--overwrite` from a host whose ring predates the rotation, such as one from a key backup.

**Expected.** "50 unchanged", or a refusal, as at 9defd8c (exit code 4, nothing written).

**Actual.** Exit code 0, "50 overwritten". Every secret is now under the removed key, and all gateways and clients refuse it: "writer key is not in the key ring".

**Cause.** client/client.go:140 returns `UnreadableError` if the *local* ring lacks the key. migrate/write.go:57 takes that for a secret that the cluster has lost. The read-back uses the same ring.

**Repeated.** 2 of 2 at 332d64c. Control (current ring) and 9defd8c pass.

**Elsewhere (read only).** Another cluster's ring does the same. A resumed import skips `ErrChangedSecret` for such values, so it replaces newer ones. Any import with that ring creates unreadable secrets. Authenticating `sys/tokens` first would reveal the ring.
