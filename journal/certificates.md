# Rights, renewal and revocation of certificates

## Problem

Every client certificate could read and write every path, any node could store items anywhere and pull every record, certificates lasted 10 years and were read once, and only a replaced node's own group remembered the replacement. The options below were compared by reasoning; only the chosen ones were built.

## Authorizing a read

A read named only the hash of its path.

- **Check the path in the stored record.** No wire change, but a missing record has no path, so "denied" against "not found" tells an outsider which paths exist.
- **Send the path** (chosen). The node checks the right and the hash before it touches a record. A certificate with `read:*` skips both.

`BenchmarkAuthorizeMessage`, 8 runs of 3,000 iterations at lowest priority on a machine with a load average above 200, minimum and maximum: read with full rights 11 and 53 ns; read with three grants 178 and 4,134 ns; accept 131 and 1,108 ns. No allocation. The maxima are probably preemption. A call costs a server 11 to 25 µs in the transport alone. No end-to-end comparison was possible on that machine.

## Write-back by a read-only client

A reader that meets a half-accepted proposal writes it back, which is an accept with a state of the sender's choice.

- **Refuse, and use only the delegate.** A delegate needs 3 groups and a write-back 2, so read-only clients would lose reads that other clients get with two sites down.
- **Sign proposals.** A signature and 28 verifications for each write.
- **Relay** (chosen). The write-back counts only as a ballot number. A node that has accepted that ballot sends its own copy to the other voters. It costs one more poll, and nothing without an abandoned write.

## Two holes between paths

Both were found by asking what a writer of one path can do to another.

- Items are stored by write ID, and a chosen state retires the write ID of its predecessor. A client with read on B and write on A could commit a state of A with B's write ID, overwrite it, and have all 28 of B's items erased. Each erasure now reads the item and compares its key. That is one more store read for each erased item, in the background sweep; it was not measured. Deriving the storage ID from the key and the write ID would need no read and would also separate the spare bindings, but it changes the disk format and every user of the store.
- A delegate's logical clock adopts the highest ballot that it sees, for all keys. One ballot near 2^64 would spread to other paths and leave no higher one. A fixed cap fails too, because honest clocks get pushed up to the cap and then cross it. The limit is therefore 100 years ahead of the node's clock, and moves.

## Renewal

- **Reconnect.** Closing fails the calls in flight and looks like a crash to the failure detector, which rekeys the group. Overlapping two connections needs a draining state and loses the order of messages.
- **Present the certificate in band** (chosen). One frame with a signature over a TLS exporter value, bound to the sender's side so that a client cannot reflect a node's frame. The connection, its calls and its order stay.

A running node keeps its key, because peers verify its key agreement messages with the key in its TLS certificate.

The first integration test gave 42 certificates a lifetime of 10 s and required them to be renewed in time. On the overloaded machine they expired before the clients were open. It now checks that every node serves its new certificate under load, and expires one client; a transport test checks that a call in flight survives the renewal. The new test found that a peer which redialed in its certificate's last second stayed connected until the next periodic check, so handshakes now apply the same margin.

## Replaced nodes

- **Gossip incarnation numbers.** One compromised node could revoke the whole cluster.
- **A signed revocation list.** One more file to distribute at every replacement, which an operator can forget.
- **Gossip the replacement's certificate** (chosen). The authority has already signed the fact, and the evidence is one certificate for each replaced position.

A process learns first-hand only from a node that it dialed at its address in the map, never from an inbound connection, so a certificate that was issued in advance revokes nothing. Closing the remaining window would need the incarnations of a group in every read reply.

## What a node certificate keeps

Requiring the receiver's record to name the sender as the handoff group was rejected: the same sender can commit such a record first, and a site that has just returned would refuse honest returns until it synchronized.

## Seeded bugs

With the key comparison before an erasure removed, `TestWriterCannotEraseTheItemsOfAnotherPath` fails because the other path's secret is unreadable. With the relay removed, `TestReadOnlyClientCompletesAnAbandonedWrite` fails because the reader never gets an answer from two groups.

## Defaults that leaked or lost data

|Default|Problem|Change|
|-|-|-|
|A node pulled revocations 2 s after its start|It caught up sooner and served shares to a revoked key, one more with each restart|It pulls from each donor of its catch-up|
|`recover` without a writer key ring|It returned a forged value with exit code 0|It needs the ring or `--allow-unverified`. Finding the ring in a `--key` directory was rejected, because a node can supply that directory|
|The access log kept 4 GiB|Any token could displace the records of its earlier requests, in about 4 hours at 1,000 reads a second|Nothing is deleted without a configured limit. A full disk refuses requests|

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Clients and operators

| Message | A node requires |
|-|-|
| Read | Read, on a path that hashes to the requested key. The denial does not show whether the path exists. A share is returned only for its own key. |
| Scan or probe of a listing | Read, on the prefix or on each path |
| Store | Write |
| Prepare, withdraw | Write or delete |
| Accept, commit | Write for a state with a secret, and delete for one without. Either suffices for the value that the node already has, or for an accept that includes an uncommitted proposal of its value that passes as a write-back. |
| Submit to a delegate, signed | Write for a put, delete for a delete, and any right for the empty command that resolves abandoned ballots |
| Write-back | Any right, and the signature of a client that could send that accept itself, and is neither expired nor revoked |
| Poll for tasks | Nothing. A node gives out a task only to a client with write and delete on its path |

### Nodes

| Message | A node accepts it from |
|-|-|
| Read, listing, submit, status, forced recovery | No node |
| Prepare, accept, commit, withdraw | No node. The receiver reports the sender in `status` |
| Epochs, group recovery, repair, log checkpoints | Members of its own group |
| Repair contribution | The one member that may hold the slot, under the current epoch's key |
| Rebuild contribution | The target that an operator's signed order names |
| Store | The slot's home or a spare in a possible handoff group, without a ballot, and only at the slot's home or recorded spare in the primary group. Another member must confirm the digests of a spare's item |
| Pull of revoked keys | Every node, also of a removed group. Only an operator delivers a revocation. |
| Catch-up, which transfers paths and versions | Its own group, and the primary groups of each requested key range |

A stolen node certificate reads no share and proposes nothing. The threat model has what it can do.

### Limits at a node

| Resource | Limit | At the limit |
|-|-|-|
| Path in a change | 512 bytes, in the form that clients accept | The request fails |
| Item | That of a 64 KiB secret | The request fails |
| Decisions in a state | 2,048 | The request fails |
| Timestamp | 100 years ahead of the node's clock | The request fails |
| Ranges or buckets in a catch-up request | 1,024 or 2,048 | The request fails |
| Repair, catch-up and rebuild requests in progress | 1,024, for 20 s each | The request fails |
| Votes that wait for an epoch | 4,096, for 0.5 s | The vote is refused |
| Tasks for workers | 8,192, for 10 s each; 1,024 workers. A worker queues 512 commands for a path, and 4,096 paths | Unavailable |

The transport limits frames, queues and connections.
