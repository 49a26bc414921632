# Five full disks in one running site keep all restarted sites down

**Class:** HANG, regression. **Promises:** C11, C18, B9; `docs/guarantees.md`: several sites "recover unattended once every site answers". The accepted exception covers only a site that is down.

**Trigger:** 5 members of site 4 have full disks. They run and are caught up. Sites 0 to 3 restart. Needs root for tmpfs.

**Expected:** the 4 groups recover.

**Actual:** with 50 of 50 nodes reachable, none recovers in 40 s and 0 of 10 reads succeed. `status` says that they wait for group 4, and names `force-recovery`. Freeing the disks ends it in 2 s.

**Cause:** `HandleCompare` (`internal/catchup/exchange.go:40`) fails, because `updateMetadata` (`internal/replica/metadata.go`) cannot store the generation. `findRangeGap` (`internal/catchup/evidence.go:91`) now needs that fourth group. A group's disks fill at about the same time.

**Suggested fix:** let the metadata record use reserved space.

**Repeated:** 2 of 2 at 1af2f10 (once with `RESTARTED_SITES=0,1,2`). Control: exit 0. Released program: exit 0, with 10 of 10 reads.

**Elsewhere (read only):** with 4 full members in the restarted group, `pullOwnGroup` (`donors.go:62`) fails before a gap is reported, so `force-recovery` cannot help.
