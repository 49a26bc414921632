# `role set` still drops a PEM block whose first line is damaged

Found by a model tester at d8b6ecce.

- **Class:** false success; security. **Promise:** A11, and the refusal of damaged blocks that d8b6ecce adds.
- **Trigger:** a chain of a leaf and its authority was copied without its first character, so it starts with `----BEGIN`.
- **Expected:** a refusal, or the leaf's key.
- **Actual:** exit code 0, and the role has only the key of the authority, which thus signs JWTs in the leaf's place.
- **Cause:** `DecodePEMBlocks` (`internal/security/identity/pem.go:14`) counts only `-----BEGIN`.
- **Possible fix:** also compare the number of `-----END`.
- **Repeats:** 1 of 1 at each of d8b6ecce and 06ac0273. `CONTROL=1` passes.
- **Elsewhere:** `--authority-file` also exits with 0 for such a file, for one without its first line, and for a first certificate in DER or UTF-16. By reading, the other readers that count blocks have the same gap.
