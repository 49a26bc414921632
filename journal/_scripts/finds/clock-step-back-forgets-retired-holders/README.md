# A clock that steps back makes a site forget its retired holders

**Class:** security, and a false verdict that destroys keys.

**Promises:** S18 (a retired key is destroyed only once its disk holds no current write), R16, C12.

**Trigger:** 200 puts, then two nodes of a site are replaced, all under correct clocks. Later the site's clock is an hour slow for 3 s, and is corrected.

**Expected:** `keys node prune` keeps both keys, as it did before the step.

**Actual:** it destroys both, although their disks hold items of current writes.

**Cause:** `recordEpoch` (`internal/redundancy/retirement/observer.go:137`) lowers `RetiredAt` to the present twice a second, and saves it. Nothing raises it again, so it is no longer the upper bound that its comment promises. The disks then seem to precede every write of the last hour.

**Repeats:** 2 of 2. The control omits the step.

**By reading:** `addMember` (`exposure.go`) uses the same time, so these holders never count toward a refresh, and dead disks add up to a secret. A step of over 7 days also lets the unattended `node wait` destroy the keys. The documented limit covers only a fast writer.
