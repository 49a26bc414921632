# A truncated backup on standard input was partly restored

**Found by** a model tester: `import - --overwrite` replaced 182 of 200 secrets before it reported the truncation.

**Cause.** A pipe can be read only once, so it skipped the pass that checks a file.

**Fix.** `migrate.Stream` spools an input that is encrypted or starts with a backup's header, and the import checks the spool like a file. The spool has no name, and is encrypted under a key in memory, so a decrypted backup leaves no plaintext on disk. Other plaintext still streams, as documented. A decrypted backup that is cut exactly at a line's end cannot be detected, because only age marks the end in format 1. That is open: `cli.TestDecryptedBackupTruncatedAtALineEndIsValid` is expected to fail.

**Cost.** `TMPDIR` needs room for the backup, and the first write waits for the end of the input.

**Tests.** `cli.TestDamagedBackupOnStandardInputImportsNothing`, `migrate.TestSpoolIsRepeatableEncryptedAndUnnamed`.
