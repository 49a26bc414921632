# The cut-over kept versions that Vault had destroyed

**Found by** a model tester: the gateway served 6 versions for which Vault answered 404.

**Cause.** The import compared and deleted only the latest version.

**Fix.** With `--mirror-deletions`, it soft-deletes each readable earlier version that the source does not serve, by number and creation time. Without common numbers, it deletes [all earlier versions](cut-over-keeps-value-of-recreated-vault-path.md), or for a backup those of a path with a destruction. It does not destroy them: the flag promises a reversible change, and the match can be wrong.

**Cost.** One more request to Vault for each deleted path.

**Tests.** `migrate.TestCutOverDeletesTheVersionsThatVaultHasRemoved`, `migrate.TestCutOverWithoutNumbersDeletesTheCopyOfARemovedVersion`, `migrate.TestMirrorDeletesCopiesOfDestroyedVersions`.
