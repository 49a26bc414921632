# An empty `--into` let `--mirror-deletions` delete every other secret

**Found by** a model tester, at 9494dd22.

**Symptom.** `import --into "$UNSET" --mirror-deletions` deleted every secret that the source lacked. `rebalance --lost-site ''` reported "balanced", and empty flags dropped restrictions of roles.

**Cause.** Commands take an empty variable for an absent flag. Three had guards of their own.

**Fix.** `cli.rejectEmptyFlags` parses the arguments once more before any command runs, and refuses an empty value unless the flag is declared to accept one, as six are. A check of the parsed flags was rejected, because a list such as `--lost-site a --lost-site ''` keeps no trace of its empty value. A wrapper of each value was rejected, because the help prints defaults by the value's type.

A model tester of this fix found that `--into "$UNSET/"` still meant the root, so `import` refuses `/` too. `rollback --prefix /` keeps its documented meaning.

**Tests.** `cli.TestEveryFlagRejectsAnEmptyValueUnlessItIsDeclared` covers the whole command tree, and `cli.TestImportRefusesTheRootAsItsDirectory` the slash.
