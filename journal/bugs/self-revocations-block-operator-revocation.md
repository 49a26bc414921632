# A role's self-revocations blocked the operator's

**Found by** a model tester. After 100,000 logins with `revoke-self`, `role revoke-tokens` timed out on one processor in 11 of 11 attempts.

**Cause.** Each command downloaded and verified the whole signed set: 9 s of CPU time within a timeout of 5 s.

**Fix.** A poll names a scope, and the `token` and `role` commands omit renewals and the revocations of single login tokens. No decision of theirs uses those. A timeout that only counts a lack of progress was rejected: the thief would still choose the delay, at 9 s for each role.

`keys sign`, a change of the voters and the check before an authority is retired need all entries, and keep their timeout of a minute. A full role still refuses `revoke-self` with 503; `token revoke` works.

**Test.** `login.TestCommandsDownloadNoChangeOfALoginToken`.

**Cost.** A new value in a request of the signed set, within `sharevault/5`.
