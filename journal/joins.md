# Joins and self-renewal

[The first attempt](not-shipped/joins.md) has the problem and the comparison of signers, whose result stands: a provisioner orders, the token binds the key, a collector countersigns. This entry has what changed in the port.

## Joins

|In 66d0846|Now|Why|
|-|-|-|
|A join reserved its incarnation at 6 of 10 members, an operator at a majority of all nodes|`revocation.ReserveIncarnation` for both|The quorums need not intersect. `incarnation.pml` finds two keys for one incarnation with the old rule (`GROUP_QUORUM`)|
|6 members had to confirm, through full status reports|7 caught-up members, through a message of its own|7 is an active epoch, so no join adds an empty disk to a group that is recovering. A provisioner and a collector need no right to the status|
|The provisioner asked a collector, and verified its reply|It runs the collector's checks itself|One endpoint less, and `node list` needs the nodes anyway|
|The period of the limits was a setting of the collector, 1 s in local clusters|The limit is in the provisioner's certificate|Only the authority can raise it. The ageing run issues its own provisioners|
|A certificate listed 8 joins|Also those of the last day, up to 64|The count was wrong for limits above 8|
|The collector saved its certificates|It remembers them for 2 minutes|A certificate that had reached no node blocked its incarnation for good|
|A signature proved the machine's key|A self-signed TLS certificate does|Renewals use the same endpoint with their own certificate|
|`node sync` deleted the node key of a bundle|It retires it, with its modification time|A rotated key may be the only one that opens the old disk, and `keys node prune` compares that time with the successor's disk|
|`NAME.incarnation` files made `install-host` skip stale keys|It refuses the bundle, as it did for an operator's replacement|That check skipped a bundle with another `ca.pem`, which is every bundle of a rotation. It now also compares the salt|

For the time of an absence, a collector could have polled all nodes. But its own partition would look like 600 deaths, and its restart would lose the times. The members already know: the time is that of their epochs without the node, and does not run while they have none.

The price of the cluster-wide majority: no join succeeds while half of all nodes are down.

## Renewal

|Option (compared by reasoning)|Verdict|
|-|-|
|An online intermediate authority|Existing roots have a path length of 0, and its key would create any identity|
|Certificates signed in advance for later years|The same as a long lifetime|
|The holder signs its own extension|Nothing could refuse a revoked or replaced holder|
|**A collector signs a certificate that embeds the original**|Chosen. It can extend only keys that the authority or a join has certified, and the size is constant|

A collector renews itself, so verifiers accept its original certificate as a signer after the expiry. Expiry thus no longer ends a stolen server key whose thief also has a collector's; revocation and replacement do.

The renewal is a second file beside the certificate. In the data directory, a wiped node could not have started after its first year. In place of the certificate, each `install-host` would have put the expired one back. The units therefore may write `keys/`.

HTTPS certificates cannot work this way, because their verifiers are other programs.

## Cost

`BenchmarkVerifyCertificate`, once, at a load average above 100: 0.11 ms for a certificate of the authority, 0.78 ms for a joined one, 0.75 ms for a renewed one and 1.0 ms for both. That is paid in each handshake, and by each process for each replaced node at its start. Reads and writes verify no certificate. A renewed gateway sends 0.85 KB more with each command that it submits to a delegate.

## The ageing run

`scripttest.TestAgeing`, on 2 cores at a load average of 200: 24 deaths and 4 racks were replaced by joins, with `ca.key` moved away. 5,156 of 5,185 operations were answered, 200 of 200 histories were linearizable, and the audit was proved without an operator's declaration. The full open-loop run was not repeated.

## Failures

The first version renewed at once if its time had passed. After an upgrade of a cluster that is 8 months old, all 600 nodes would have done so together, and each renewal makes the collector call every node. Each attempt now has a random delay.

The collector's unit tests build a server without a connection pool, from which the first version took the TLS configuration. Every handshake failed, and the tests retried until their timeout.

## Independent review

A model that wrote none of this code found one fault, by reading. A provisioner's certificate names group indexes, including planned ones, and a group of another site can take such an index. It would then cover 8 shares, so it is now refused.

Concurrent collectors can still exceed a daily limit, by at most the 3 dead members of each group. A second count after the reservation would not help: the provisioner can fetch the certificate from the nodes.

On 40 nodes, `node join` was killed before it published each of its 7 files, and each repetition completed the join. Such a kill leaves a hidden temporary file, which can be a copy of the key. In 6 races with an operator's command, no incarnation went to both. The authority was rotated with a joined node, and with a node, a gateway and a collector that had renewed themselves; a join and a login worked afterward. `status` then still listed the gateway's superseded 40 s certificates as expired, because nodes report their callers for 5 minutes.
