# Two overlapping `role set` commands succeeded with different IDs

**Found by** a model tester. The later entry won, and ended the secret IDs and tokens of the first.

**Cause.** A command that found no role drew a random ID.

**Fix.** The ID is a hash of the map's salt, the name, and the first index whose ID no deletion has revoked. Existing roles keep theirs.

**Test.** `login.TestConcurrentCreationsOfARoleChooseOneID`.

**Cost.** A holder of the map can compute a role's ID. Every client could already read it. The derived ID also [revived revoked tokens](recreated-role-revives-revoked-tokens.md), until each creation got a nonce.
