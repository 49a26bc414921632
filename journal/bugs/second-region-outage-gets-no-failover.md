# A region that fails soon after another's return gets no failover

**Found by** a model tester. West failed 4 s after east's return. 17 of 96 secrets stayed unreadable, and up to 50 unwritable.

**Cause.** The suspension stayed open for 10 s against flapping, and east merged nothing meanwhile. Key ranges whose pair is in west could then never merge.

**Fix.** It closes 1 s after its last need. The 10 s apply only to sites that are suspended again within a minute.

**Second fix.** A model tester's campaign still met this twice within the 10 s of a flapping region: 34 of 827 and 71 of 997 reads were refused. A suspension can now open while the previous one is merging. The sites that have not merged stay in the state as *unmerged*: they vote, count as suspended in a read, and two of them are no pair.

|Option|Assessment|
|-|-|
|A state for each key range|1,024 marks in each installation. Not built: the second set of sites implies which key ranges wait|
|Open as soon as the second region has failed|By reading: two gateways that each lack another region would overtake each other's merges, and the key ranges of both regions would never be read again|
|Open after a timeout|The same, once a merge takes longer than the timeout|
|**Open once 3 members of a returning group report that they lack donors**|Only the nodes' own view ends a merge. They report at the first failed pull, not after the others|

When both regions are suspended, a key range can lack any current donor. A returning group then merges two others, because 3 groups intersect every pair.

My first version let two unmerged groups inform a ballot beside [abstainers](../abstention.md), because a vote named only the stripes that its pair omits. I saw it by reading; `register.TestUnmergedGroupsAloneInformNoBallot` has the case.

**Third fix.** A model tester cut off three regions in a row. The state had one set of unmerged sites, so a key range with one group in each of the first two refused everything, although it had never had a pair: 40% of the keys refused, where 12% must. The state now keeps the sites of each earlier suspension apart, and a group counts as suspended only in the key ranges that had two groups there. Whether two groups are a pair depends only on the present groups, not on the source of a move: the end of a move keeps the range version, so nodes could otherwise vote in two kinds of quorum at once. `suspension.TestGroupsOfDifferentUnmergedSuspensionsAreAPair` has the case.

**No fix exists** for the key ranges whose pair is in the second region, or for two gateways that each lack another region. [The argument](../../model/README.md#two-outages-in-a-row) is with the models, and both are among the limits. Letting the first gateway keep its suspension would refuse the second's requests all the time, instead of a third of its puts. Relaying that gateway's reads and items through nodes would avoid the choice, but nodes must not see them.

**Tests.** `integration.TestRegionFailsOverSoonAfterTheReturnOfAnother`, `TestRegionThatFailsBeforeASuspensionHasClosedGetsItsFailover`, `failover.TestOnlyAFlappingRegionStaysSuspendedForLong`, `sim.TestOutageBeforeTheMergeOfAnother` and `model/suspension_overlap.pml`.

**Cost.** A flapping region, or one gateway without routes to it, causes two failovers instead of one. The stored state has format 2. The first region stays unmerged for the whole second outage.
