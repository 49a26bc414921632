# A metadata patch outlived a purge

**Found by** a model tester, on 65 and 80 of 100 paths.

**Cause.** The patch required the revision of the settings, which a purge resets to 0, the value of a path that has only versions.

**Fix.** Both kinds of patch require the revision of the whole path, in one retry loop. The special case that guessed a refused lower limit from two equal conflicts is gone.

**Test.** `gateway.TestPatchFollowsAConcurrentChangeThatKeepsTheVersion`.

**Cost.** A metadata patch now also retries after a concurrent put, as a data patch does. On a path that is written without pause it can get 503 after 20 s; `POST` does not retry.
