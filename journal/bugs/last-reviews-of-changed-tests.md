# Second reading of the last changed tests

The verdicts are by a model that wrote none of these commits. [The earlier list](k78-restored-tests.md) has the changes of the last round. No change hid a bug of the product.

|Commit|Change|Verdict|
|-|-|-|
|c1359d6d|Odd overlap seeds get outages that share a site|**Weaker.** The count of seeds stayed, so 4 of the 8 in CI no longer ran outages of disjoint sites, the case of the bug. With the former schedule all 8 pass (1 run)|
|c1359d6d|`TestReturningGroupMergesTwoOthersUnlessOneIsCurrent` replaces the unmerged set `0b0100` by `0b0110`|**One case lost.** The finer rule changes the result for a single unmerged site to the donors 2 and 3, which that test no longer stated. It passes with that case|
|c1359d6d|`IsSuspended` is expected only without a pair; two mutations follow the code|As strict: the value is still exact, and a new test covers two unmerged sets|
|2b91ad74|8,193 decisions instead of 4,096 are malformed; the expected failure becomes a test at 2,700 instead of 1,500 a second|As strict. That is the new limit plus 1, and the rate is higher|
|4ee887da|The expected failure requires the conflict and the completed delete|Stricter. A new test requires the denial with one holder in each group|
|3233960e|The expected failure requires exactly 1 remaining item|Stricter, with the same schedule|
|803c130d|The expected failure becomes 8 cases and a cluster test; liars also claim the merge of a move|Stricter. The first case has the former move, and 3 require the refusal|
|392096bc|Three tests ignore the new result of `pullPreviousPrimaries`; the expected failure requires the write|As strict: each error is still asserted. The cluster test also requires the voters, the refusal of the blocked range, and its recovery|
|12be8a20|`TestHelpersComputeInsideTheGate` runs a round instead of a pass|As strict for the helpers, whose handler both use, and it now also observes after the first close. With the gate removed from that handler, it failed 20 of 20 runs|
|ed6c836b|The test of a paced backlog also waits for the end of the upload|As strict. Counts and timeouts are unchanged, and an upload that never ends now fails it|
|37d6868e, be017552, 0ee9a3ad|Three expected failures become tests|Stricter; the former schedule of the first and the seed of the last stay|
|17c0fdc9|The test of scattered proposals always has a site down|Stricter, but **one case lost**: 4 such proposals with all sites up|
|826f3fcb|The restarted target returns with old disks|Stricter, but **one step lost**: the region no longer returns before a last read|
|5f85e53d|Two cases of `TestDestroyRetiredKeys` record the first disks before they expect a key's destruction|As strict: the unrecorded disks must now keep the key|

a65c7324 restores both losses of c1359d6d. adf3601c restores the two later ones. A verdict that names no run is by reading.
