# After the loss of all disks, `role set` revived revoked login tokens

**Found by** a model tester of the fix in [concurrent-role-set-replaces-role-id](concurrent-role-set-replaces-role-id.md), which caused it. No release has it. After a wipe of all sites, `bootstrap` and `role set`, a token that `role revoke-tokens` had ended read a secret. So did the token of a deleted role, with the rights of the new role of that name. Release 9494dd22 and the control without the wipe refuse both.

**Cause.** Nothing stores a login token, so only its role ID tied it to one life of the signed set. That ID had been random, and was now derived from the salt, which survives in the map.

**Options.**

|Option|Why not|
|-|-|
|Random IDs again|Overlapping creations again end a secret ID that works|
|The hour in the derived ID|Both bugs remain, in a window|
|Refuse tokens that precede the role's creation time|A role that is created under fast clocks refuses every login after their correction|
|A nonce only in the role|The later of two overlapping creations ends the first one's tokens|

**Fix.** Each creation draws a nonce, which the role and its tokens carry, and writes a marker for it. A token needs the role's nonce, or one with a marker. Markers only accumulate, so overlapping creations keep each other's tokens, and a set that lost the revocations has also lost the marker.

**Repeats.** The script showed the bug in 2 of 2 runs, and passes 3 of 3.

**Tests.** `login.TestRoleRefusesTheTokensOfALostCreation` and `login.TestTokenOfAConcurrentCreationOfItsRoleStaysValid`.

**Cost.** New roles have format 2; those of earlier releases and their tokens keep their encoding. A token grows by up to 9 bytes, and the set by one entry for each creation. The check of a token compares one more integer.
