# A region that fails soon after another's return gets no failover

**Found by** a model tester. West failed 4 s after east's return. 17 of 96 secrets stayed unreadable, and up to 50 unwritable.

**Cause.** The suspension stayed open for 10 s against flapping, and east merged nothing meanwhile. Key ranges whose pair is in west could then never merge.

**Fix.** It closes 1 s after its last need. The 10 s apply only to sites that are suspended again within a minute.

**Remains.** Until east has merged, only west may have a pair's writes, so no protocol can answer for those key ranges. The other key ranges also get no failover then; closing each range by itself would need a state for each. A model tester's campaign met this twice within the 10 s of a flapping region: 34 of 827 and 71 of 997 reads were refused, and no answer was wrong. Gateways that lack different regions still alternate. Letting the first keep its suspension was rejected by reading: the second would then refuse its writes all the time.

**Tests.** `integration.TestRegionFailsOverSoonAfterTheReturnOfAnother`, `failover.TestOnlyAFlappingRegionStaysSuspendedForLong`. `integration.TestRegionThatFailsBeforeASuspensionHasClosedStopsReads` is expected to fail.

**Cost.** A flapping region, or one gateway without routes to it, causes two failovers instead of one.
