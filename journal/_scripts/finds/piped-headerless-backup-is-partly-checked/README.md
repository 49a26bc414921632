# A piped backup without its header is imported before it is refused

**Class:** partial import, with a contrived trigger. **Promise:** O3.

**Trigger.** A decrypted backup on a pipe lacks its first line, and blank lines put its first record across byte 4,096 (4,060 line feeds; about 2,020 in UTF-16).

**Expected:** nothing is imported. **Actual:** all 30 records are stored, and then `import` exits with 1: "it has a last line, but lacks its first line". No value is wrong.

**Cause.** `mayBeBackup` (`internal/migrate/stream.go:39`) accepts a cut prefix of the header, but not one of a record. This is a remainder of 53d990b, not a regression. Spooling every stream whose first 4,096 bytes hold no complete non-blank line would cover it.

**Repeats:** always.
