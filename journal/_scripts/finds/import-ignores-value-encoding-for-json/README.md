# `import --value-encoding base64` silently stores undecoded text from JSON Lines

Class: false success. Promise: O6 (ambiguous input imports nothing), by its intent. migration.md lists the flag only for CSV; its help text does not say so.

**Trigger.** No fault. Import `{"path":"accounts/1","value":"aHVudGVyMg=="}` with `--value-encoding base64`.

**Expected.** `hunter2`, or a refusal of the flag.

**Actual.** Exit code 0, and the secret is `aHVudGVyMg==`.

**Cause.** `readFile` (migrate/file.go:149) drops the CSV options for JSON Lines.

**Repeated.** 2 of 2 at a3204f7. Control (the same record as CSV): passes.

**Elsewhere (read only).** `--value-column`, `--path-column` and `--quoted-crlf` are ignored likewise, also with `--from-vault`.
