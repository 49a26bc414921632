# Joined CSV files imported wrong secrets

**Found by** a model tester, whose script was lost with its machine. Only the name remained; the script in `_scripts/finds` is a model developer's reconstruction. The rows of a second file were read in the layout of the first: a secret became a path, or base64 text a value. Zero bytes, as a crash leaves them in a file, became part of a secret.

**Cause.** Only an exact repetition of the header was noticed, and only that row was refused.

**Fix.** A row that names a path column and a value column, in any order or case, ends the import. A text field with a zero byte is refused.

**Cost.** Such secrets need `value_base64` or JSON. A second header with unrelated names cannot be told from data.

**Test.** `migrate.TestBadInputNamesLineAndCauseButNoSecret`.
