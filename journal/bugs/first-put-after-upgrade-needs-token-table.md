# After an upgrade, first puts depend on one key range (open)

**Found by** a model, by reading the code.

**Symptom.** After an upgrade, until a gateway with all rights, `keys sign` or `token create` has declared the writer key, the first put of each process needs the key range of `sys/tokens`.

**Cause.** A process checks its writer key before its first put, and until the declaration only the token table shows that key.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
