# Revoked keys enrolled nodes

**Found by** the model that built joins, which stated it in the threat model. With a provisioner's and a collector's key, a thief signs the next incarnation of any node of the site. Every node accepted that certificate, and the running node exited. Revoking both keys changed nothing.

**Cause.** A joined certificate must outlive its signers, and the signers choose its time. Only an honest collector checked revocations.

|Option, compared by reasoning|Verdict|
|-|-|
|A revocation ends every join of that key|At 30 deaths a day, joins soon account for most nodes. Revoking a collector would stop the cluster|
|The operator signs the joins that stay valid|Stateless, and clients could check it. But an upgrade has no such list for earlier revocations, a liar could relay the revocation without it, and a revoked operator's key with one liar could then end all joined nodes|
|**The nodes' lists are the proof of time**|Chosen. It removes nothing, so a mistake refuses only a node that is new to its peer|

**Fix.** A node that knows the revocation of either signer refuses the join as evidence, and as a caller, unless it already holds it. A node that missed a genuine join learns it from 5 members of one group: 3 may lack the revocation, and 1 may lie. Two witnesses, as elsewhere, would not do. A node that is catching up takes no join from a caller, or a thief could collect witnesses among new nodes.

**Test.** `integration.TestRevokedKeysEnrolNoNodeAndEndNoEarlierJoin`. There is no Spin model; the argument is the count above.

**Cost.** A node that missed both a join and the revocation refuses that peer until its next pull. A node that holds the loser of two concurrent joins refuses the winner once its signer is revoked, until it is replaced (by reading).

**Processes that dial.** The first fix left them out, so a forged machine at the address of a node got up to 4 shares of new writes. A new client learns the revocations and the joins through the very connections that it would have to judge. It now judges an unknown join over a second pool, which is unchecked and carries no item, and only by groups that the join's provisioner does not cover. It refuses if a signer is revoked and 5 members lack the join. Requiring 5 holders instead could lock a client out, and a check in the background would leave each short-lived command exposed. A node applies its rule for callers to its dials. `integration.TestClientRefusesAForgedJoinAndUsesAnEarlierOne` has 9 forged members of one group.

That costs a client up to 10 handshakes and a pull from another site before its first use of a join that its `revocation_file` lacks. It was not measured.

**Bounds.** A client that gets too few answers uses the machine after at most 4 s, because the last 8 shares must answer. Keys that have only expired still enrol, since their holder chooses the time of a join; they can be revoked.
