# Two checks that took "unknown" for "permitted"

## The map file of a revoked operator

`--without-nodes` skipped the check of the signer together with the wait for the nodes, although the map servers also hold the revocations, and the command needs them anyway. The check now always runs, and asks them if the nodes are silent. The cost: a map that a quorum had installed before its signer's revocation cannot be confirmed without nodes. `keys sign` after a revocation avoids that.

## The declaration of the writer key

It ends with its authority, and a writer cannot tell that from a cluster that never had one.

|Option (compared by reasoning)|Verdict|
|-|-|
|The entry outlives its authority, like a revocation|A stolen operator key could set the highest version for good; a rotation is the only remedy for that today. Ranking trusted entries first instead makes a client with an old `ca.pem` ignore a newer declaration silently|
|`retire --force` signs the entry first|It needs a quorum, which is what `--force` waives, and a hand-edited `ca.pem` bypasses it|
|Nodes report that they hold an ended entry|Replacements never receive that entry, so the evidence decays|
|Compare the creation times of the ring and the authority|Refuses the puts of clusters that an earlier release has rotated|
|**An added authority has its own common name, and its certificates write only under an operator's declaration**|Chosen: no state, no message, no format. Only such a certificate reaches nodes that have retired an authority|

A cluster that never had a token would have refused puts between the renewal and `keys sign`, so `keys authority add` declares the key if none is.
