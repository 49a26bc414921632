# An interrupted background ballot can block the token table (open)

**Found** by reading the code. `sys/tokens` is an ordinary register, so [an interrupted background ballot](bug-interrupted-return-blocks-idle-secret.md) makes it unreadable while two sites are down. A gateway stops accepting tokens once its copy is too old, after 30 s by default. Keeping the copy longer is no fix, because it would accept revoked tokens.

**Test**, expected to fail: `register.TestInterruptedBackgroundBallotBlocksReadFromTwoSites` shows the refused read. The effect on running gateways was not reproduced.
