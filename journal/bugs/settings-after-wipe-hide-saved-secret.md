# Settings that were written after a wipe hid the saved secret

**Found by** a model tester of the rewritten restore. After a wipe, a program wrote the custom metadata of a path, and the schedule took its next increment. The restore then omitted the secret with exit code 0, and counted it as deleted in the source.

**Cause.** A path with only settings is saved as `deleted` at version 0, and the newest record of a path was its whole state.

**Fix.** A record without a put or a destroy says nothing about the secret. The reader keeps it until the segment's last file, and gives its settings to the earlier secret, if there is one. A secret that only an older chain has is named, as without those settings. A destroy or purge of the unwritten path still hides the secret. The first attempt let such a record of an older chain hide that report.

**Cost.** The records with only settings of one segment stay in memory.

**Tests.** `migrate.TestSettingsAfterAWipeHideNoSecret`, and `migrate.TestRestoresFollowTheModel`, which had predicted the omission.
