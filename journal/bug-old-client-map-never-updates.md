# A client with an old map file never got the present map

**Found by** a model tester. After four of five groups had been replaced, reads of a fifth of the paths timed out.

**Cause.** An operation dialed only its own, stopped groups, and the periodic exchange asks only connected nodes.

**Fix.** If an operation has no reply after 250 ms, or a write fails without one, and no node is connected, the client asks the nodes of its map in turn. A read restarts once its key range has moved. A fetch at every start was rejected, because it would delay each command.

**Cost.** A client that reaches no node dials them again every 2 s while it has requests, and a write can take up to 5 s longer to fail.

**Open.** A map is confirmed at the addresses of the old one, apart from added groups. If those lead to fewer than 8 nodes or only one site, the client needs a newer file. Polling the addresses of the unconfirmed map would let a revoked operator's key direct the poll to 8 replaced machines, of which a new client knows nothing, so it was not done.

**Tests.** `coordinator.TestReadFindsTheMapWithoutItsGroups` and `TestWriteFindsTheMapWithoutItsGroups`. `mapsync.TestOldMapWithTheAddressesOfOneSiteIsUpdated` is expected to fail.
