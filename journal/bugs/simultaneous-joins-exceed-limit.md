# Simultaneous joins exceeded a provisioner's daily limit

**Found by** a model, in the manual, which stated it as a limit. Each collector could admit one join too many.

**Cause.** Each collector counted the joins that it knew, and collectors did not order theirs.

|Option, compared by reasoning|Verdict|
|-|-|
|Nodes refuse a join above the limit|Each takes a different subset, so nearly twice the limit can reach a majority|
|Count again after the reservation|Too late: the certificate is then public, and valid|
|Collectors announce their intents, and count those of others|Needs no lock, but one liar that invents intents blocks all joins|
|**A lease for each site, from a majority of the nodes**|Chosen. A liar has one vote|

**Fix.** A collector takes the lease before it counts, and releases it after the reservation. Its own joins share it, so a rack is not replaced one node at a time.

**Tests.** `integration.TestSimultaneousJoinsKeepTheLimit`, `TestSimultaneousJoinsWithinTheLimitSucceed`, `TestLeaseOfAStoppedCollectorExpires`.

**Cost.** Two more calls to each node for a join. A collector that stops delays the others' joins in that site by up to 30 s.

**Bound.** Leases are in memory and end by time, since a stopped collector must not block joins for ever. A certificate that reaches only nodes that stay cut off beyond the lease is counted late.
