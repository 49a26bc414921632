# After an upgrade, a refresh still skipped future-dated imports

**Found by** the model that fixed [new imports](refresh-skips-future-dated-import.md), by reading. A model tester then showed it on an upgraded cluster.

**Symptom.** 9494dd22 imported 20 secrets with a creation time one hour ahead. After the upgrade, `refresh --max-age 0` exited with 0, and all 20 kept their shares.

**Cause.** A record of format 8 has only the imported time, and its signature forbids a migration.

**Fix.** `refresh.GetDealTime` treats such a put as older than every disk while its time is over a minute ahead of the local clock. It is then due for every refresh.

**Test.** `refresh.TestFutureDatedPutOfFormat8IsDue`.

**Cost.** A node with a slow clock reports the last puts before the upgrade as due. An imported time that has already passed cannot be told from a true one, so the upgrade steps include one `refresh --max-age 0`.
