# `undelete --versions` succeeded although it restored nothing

**Found by** a model tester, at 9494dd22.

**Symptom.** A client without the right to read got exit code 0 for a destroyed version.

**Cause.** The CLI checked by a later read, and took each error of that read for success.

**Fix.** The ballot tests that each listed version has a secret (`Client.UndeleteVersions`). The HTTP API still ignores such versions, as Vault does.

**Test.** `integration.TestUndeleteOfListedVersionsFailsWithoutTheRightToRead` and `register.TestUndeleteCanRequireTheListedSecrets`.

**Cost.** With one erased version in the list, the command now undeletes none.
