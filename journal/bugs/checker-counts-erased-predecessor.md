# The simulation's checker counted an erased predecessor as retained

**Found by** 4,800 new seeds on e832f2ca: 100 from each of 10 offsets in each of the five families, except 301947000 and 401947000, for which the time ran out. No other seed failed.

**Symptom.** Six seeds report "retains 1 versions under a limit of 0": 100847028, 100847040, 100847052, 100847054, 200847014 and 200847060. No test of CI runs them.

**Cause.** In all six, the entry is erased and has no secret, and the latest put is unverified. In the one that I traced, the predecessor was soft-deleted. Probably one ballot pins it and ends its deletion. `countPinnedVersions`, which 302f02a0 made stricter, recognizes only pins with a secret. So the checker is at fault, and no secret outlasts its limit.

**Fix.** The checker admits one more entry: the direct predecessor of an unverified put, if it has no secret. The proposal of the model that found it, to omit every erased entry of such a state, was wider than needed. All six seeds pass.
