# The simulation's checker counts an erased predecessor as retained (open)

**Found by** 4,800 new seeds on e832f2ca: 100 from each of 10 offsets in each of the five families, except 301947000 and 401947000, for which the time ran out. No other seed failed.

**Symptom.** Six seeds report "retains 1 versions under a limit of 0": 100847028, 100847040, 100847052, 100847054, 200847014 and 200847060. No test of CI runs them.

**Cause.** In all six, the entry is erased and has no secret, and the latest put is unverified. In the one that I traced, the predecessor was soft-deleted. Probably one ballot pins it and ends its deletion. `countPinnedVersions`, which 302f02a0 made stricter, recognizes only pins with a secret. So the checker is at fault, and no secret outlasts its limit.

**State.** Not fixed, because it showed after the last change of the code. All six pass if `checkRetention` omits the erased entries of a state with an unverified put. That changes an assertion, and needs a second reader.
