# An abandoned item with a future birth outlasts the erasure bound

**Open.** A model reviewer found it by reading the simulation, whose `advanceWorkerClocks` hides it.

A writer whose clock is ahead dies during its stores. If no 2 members of a primary group hold an item, no witnesses confirm its birth, and a worker fences only up to its own clock. The items, of a write that never applied, stay until that clock passes the birth.

Four fixes were considered on paper, and none was built:

|Option|Why not|
|-|-|
|Believe one holder's birth|A liar could keep the fence of any path ahead of all writers|
|Let a lone holder erase its item after a timeout|A paused writer that has the store's reply would then commit with an item missing. That trades durability for erasure|
|Refuse stores with a future birth|A clock jump would refuse writes, where today it only costs time|
|Record a refusal of that write ID in the register|Once that record is evicted, a paused writer with the higher ballot commits on the replies to stores whose items are erased. Keeping it until the birth lets a liar fill the register|

A birth that the writer signs would let one holder prove it. That changes the item format, and adds a signature to each put.

**Fixed for handoff groups.** Their members cast no vote, so they were never witnesses. A whole stripe could stay, and with two handoffs 8 shares. A worker now also counts the birth in each request for a fence, and believes two members of any one group (`sim.TestHandedOffItemsWithAFutureBirthAreErased`). What remains is at most one item in each group that the writer reached.

Two more options for those were rejected on paper:

|Option|Why not|
|-|-|
|Believe one holder once a minute for each path, up to 7 days ahead|A liar could then fence the writes in progress of 1,024 paths a minute, which no node can today|
|Erase a lone item after an epoch change, for which acceptors refuse older evidence|Only that group refuses it, and the other three are a write quorum|

Test, expected to fail: `register.TestFenceReachesALoneItemWithAFutureBirth`.
