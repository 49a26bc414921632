# What status reports about repair

## Problem

The run on 600 nodes ([scale](scale.md)) and a later one on 60 showed four wrong or unhelpful reports.

| Report | Cause | Change |
|-|-|-|
| 245,843 items awaiting repair and "0 of 16 shares" after a clean restart | The scan waited 20 s for members that were catching up, and then counted each of their slots as missing and extrapolated. A stripe without an inventory counted as lacking 4 shares, and so did a group without a complete scan | Such slots are unverified, and leave the scan incomplete. The number of shares is "unknown" until the first scan ends. A scan waits up to 2 minutes if no member is absent |
| A stripe awaiting repair under plain load | Each queued commit counted as incomplete. Commits are queued when a peer's record arrives before the notice, or a slow home's item went to a spare | A commit whose items were all placed counts only if an inspection finds one missing, or fails for 4 s |
| 552 stripes "beyond local repair" after a partition | Probably findings of the partition's epoch, and superseded writes whose commit the owner had missed. Both waited behind the scan | A scan's finding needs a second inventory, and expires with its epoch |
| 6, 428 and 16 items unrepaired while their homes were down | See below | `items_awaiting_replacement` |

The test of the second row fails on the earlier code within seconds.

The lower bound itself stays 0 in the metric while it is unknown. Omitting the series would hide a real loss in another
group from the alert.

## Items without a spare

The logs of that run are gone, so the cause is inferred. A test reproduces the state: three short absences of different
homes bind all three spares, and the fourth loss must wait. Three things made that far likelier than chance:

- Every scan began at the same keys, so each short absence bound a spare of the *same* keys. The overloaded preloads had caused
  many. A scan now starts at another position in each epoch.
- If a bound spare did not answer one inventory, the owner bound a second spare to the same slot. It now waits.
- After a restart of a whole group, the first 7 members waited only 2 s for the others. A node's first epoch now uses the
  delay of a restart.

Such an item cannot be repaired safely: each spare has seen another slot of the write. A refresh would clear that history, but it
needs all 28 items, and a dealer that is no node. So it helps before the loss or after the replacement, and the runbook says so.
