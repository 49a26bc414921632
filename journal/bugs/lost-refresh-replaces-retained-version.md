# A lost refresh replaces a retained version

**Open. Found by** a model tester, from its author's suspicion. Two sites accept the refresh of a replaced version, and its dealer dies. Three sites then lose the new items. The version is readable until the next ballot, which commits the refresh.

**Cause.** `proposeState` and `Learner.NeedsItemCheck` check an adopted write only if it is the latest. A promise names only the latest committed write, so a proposer cannot tell an unfinished refresh of an old version from a committed one that was lost later, which must block nothing. Nodes keep the previous items of each stripe whose refresh they cannot verify, but no record names them, and nothing repairs them.

**Designs.** Aborting the ballot, as for [the latest version](lost-refresh-blocks-readable-secret.md), would let an old version block the puts of its path. The last design of that entry would cover both bugs. Neither was built.

**Test.** `register.TestLostRefreshReplacesARetainedVersion` is expected to fail.
