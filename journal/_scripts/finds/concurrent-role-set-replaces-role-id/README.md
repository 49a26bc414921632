# Two overlapping `role set` commands both succeed with different role IDs

**Class:** false success (minor). **Promises:** A9, A10, C12.

**Trigger:** two identical `role set` commands create one AppRole, as from two runs of an automation. The second is paused briefly. The first prints its role ID, a secret ID is created, and a login works. The second resumes.

**Expected:** as in sequence, the role keeps its ID "until the role is deleted", or the second command exits with 3.

**Actual:** it exits with 0 and another ID. The working secret ID and its token then answer 403, although nothing was revoked or deleted.

**Cause:** `SetRole` (`internal/gateway/login/admin.go`) draws a random ID if its read finds no role, and the higher clock wins the merge. Its final check notices only that it has lost, not that it has replaced an entry with another ID.

**Repeats:** 3 of 3, after 38, 60 and 49 trials. `CONTROL=1`, in which the role already exists, passes 150 trials.

**Elsewhere, by reading:** the same race when a deleted role is created again. A paused `role set` with a fast clock can also put a deleted ID back over a recreated role.
