# A token change retires the old writer key before `keys sign`

**Class.** Wrong documentation; availability, minor. keys.md: a process that "missed step 2 keeps writing under the old key until `keys sign`". Model-labelled.

**Trigger.** `token create` runs after `keys writer activate`, before that ring has reached a client.

**Expected.** That client's puts succeed.

**Actual.** They are refused with exit code 4 and a message that names the remedy. Nothing is lost.

**Cause.** Every write of the table (`token/registry.go:123`) uses the active key, which `writerkey/cluster.go:86` then requires of all writers.

**Smallest safe fix.** Correct keys.md: "until the next write of the token table, by `keys sign`, `token create` or `token revoke`", and "Confirm that copy before any of them". A code fix would seal token changes with the table's previous key, on which the safety of `keys writer remove` depends. With the documentation fix, `run.sh` still exits with 1, and the test should assert the refusal.

**Repeats.** 2 of 2 at 65e2c59. The control passes, as does 669c360, which has no ring check. `test.patch`: 30 of 30.

**Elsewhere,** by reading. `token revoke` and `undelete sys/tokens`.
