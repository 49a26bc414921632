# After an upgrade, an operator's read of a refreshed key violates secrecy

**Class:** false violation; the fix of `operator-read-violates-secrecy` is incomplete. **Promises:** S15, S19; docs/audit.md permits operators to read "a key that an operator has stored".

**Trigger:** on the released program (`RELEASED_BINARY`), an operator puts `sys/canary`, `refresh` runs, and the collector drops the erased write. After the upgrade, the operator gets `sys/canary`.

**Expected:** PROVED, as for `sys/unrefreshed` in the same run.

**Actual:** `audit` and the collector report `secrecy (violated)`: "expected the token table or a key that an operator wrote".

**Cause:** `importOperatorWrites` (internal/audit/operatorreads.go:73-82) finds only writes with stored items. After a refresh, a state of format 2 has only the write with deltas. Accepting those would admit every key that an operator refreshed, so a stated limit may be the right fix. By reading, another operator put of the key clears the finding.

**Repeats:** 2 of 2 at 9ca38a5; the control passes. Not a regression: the released program reports every such read.

**Elsewhere (by reading):** a state of format 1 imports no keys. Conversely, nodes log denied stores too (node/handlers.go:59, node/refresh.go:91), so a denied operator store marks a customer's key as readable (scanner.go:107).
