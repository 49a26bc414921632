# A failed change of the mount under a fast clock overrode later ones

**Found by** a model tester. With one site 60 days ahead, its gateway's `max_versions: 1` was indeterminate. It then outranked an acknowledged 10 at that gateway, puts evicted versions, and the other sites rejected that site's replies.

**Cause.** The version of a setting was the writer's clock, and only nodes with the same wrong clock accepted it.

**Fix.** The version is the time of the median site, as for a role. If the sites that answer are split evenly, it is the earlier time.

**Test.** `signedset.TestVersionTimeFollowsNoFastSite` covers the choice of the time. Only the script covers its use in `UpdatePolicy`, because the processes of a test share one clock.

**Cost.** One more read for each change, of 0.5 s while sites disagree. An entry that an earlier release has dated in the future needed [another fix](future-dated-mount-entry-stays.md).
