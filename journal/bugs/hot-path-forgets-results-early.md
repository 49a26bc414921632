# A hot path forgets results before 3 s

**Found by** a model tester, at 9494dd22.

**Symptom.** At 1,500 puts a second to one path, a gateway's pause of 2 s left 35 to 59 puts indeterminate, within 3 s of their request.

**Cause.** The register kept at most 2,048 decisions, whatever their age. A retried command is then fenced, and its result is unknown.

**Fix.** It keeps 8,192, which is 3 s at 2,730 commands a second: two thirds of all writes of the specified load, on one path. A list of over 2,048 is coded by differences, in 12 bytes for each decision instead of 21, so an accept with an origin still fits into a request. Shorter lists keep their encoding and their signatures. After a write by a fast clock the bound stays 2,048. A batch now copies the list once, not for each command.

The bound only moves, and the guarantees now state it. The other options were not built:

|Option|Assessment, by reading|
|-|-|
|Hold commands in the delegate while the list is full|It caps a path at 683 commands a second for ever, to avoid a few indeterminate results in a pause|
|Fence the new command instead of evicting|Each retry is born 1 s after the fence, which would then run away from the clocks|
|Keep 4 bytes of each evicted tag for 3 s|A command that did apply stays indeterminate|
|Clients acknowledge their results, and the state keeps a fence for each client|It removes the bound on the rate, but changes commands, the fence and the erasure of undecided items|

**Measured** with the tester's script, alternately, on 4 cores of a loaded machine. A round has 600 writers for 28 s, and 5 pauses. The script stops at the first round that shows the bug.

|Build|Puts in a round|Indeterminate within 3 s|
|-|-|-|
|Before|30,047; 31,928; 30,049|21; 12; 43|
|After|29,158 to 30,655, in 6 rounds|0 in each|

**Tests.** `register.TestHotPathKeepsEachResultForItsRetention`, `TestFastClockKeepsNoLongListOfResults` and `TestLongListOfDecisionsIsCompactAndExact`.
