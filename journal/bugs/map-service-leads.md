# Forming the map service could be refused, or form a second one

**Found by** a model tester, by reading 0a462f7 and 0a30b28. The second and third lead then failed on real processes.

|Lead|Cause|Fix|Test|
|-|-|-|-|
|A new service ignored the later map of a lone node|The agreement skipped the nodes of excluded groups|None was needed any more. Generations have replaced that code, and the lone node adopts the new generation|`mapsync.TestLaterMapOfALoneNodeForksNoGeneration`, which passed unchanged|
|`--without-nodes` was refused until the first change of the map|For an empty service, a session surveyed the nodes before the flag applied|The flag waives a survey that too few nodes answer, unless even one of them has another map|`integration.TestFirstChangeOfTheMapNeedsNoNodes`, `mapsync.TestLaterMapOfALoneNodePreventsAWaiverOfTheSurvey`|
|`bootstrap` formed a second service for an empty cluster that did not serve|Those conditions also hold for a new cluster|The first service precedes the first complete disk, so nodes report that flag, and one such disk excludes a new cluster|`integration.TestBootstrapFormsNoSecondServiceForAnEmptyCluster`|

**Rejected.** Storing the first map at `bootstrap` would not help the existing clusters.

**Cost.** One flag in the node's status. If an earlier release has emptied the service of a changed cluster, `--without-nodes` from an outdated directory publishes a successor of an outdated map; by reading, it can then revert an address. An empty cluster that has lost every disk is a new one to `bootstrap`.
