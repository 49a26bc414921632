# A gap after groups were added

**Found by** a model tester, twice.

**Cause.** One cause was reproduced in a unit test; the logs of the two sightings were not examined. A node without a log was overdue from time zero, so a round between the new map and the first uploads found a whole group lost.

**Fix.** The proof waits at the time at which it first had the group in its map.

**Cost.** None.

**Open.** The single sighting of violated `matching` after random file damage was not reproduced.

**Tests.** `TestAddedGroup`.
