# A revoked operator's key revoked certificates through a lying node

**Found by** a model, in the manual, which stated it as a limit. The key could revoke every gateway and operator, until the authority was rotated.

**Cause.** Signatures have no trusted time, and an operator's earlier orders must outlast its revocation, so nodes took any order from each other.

|Option, compared by reasoning|Verdict|
|-|-|
|Such an order needs 5 holders in one group, as [a join](k20-revoked-keys-enrol-nodes.md) does|A confirmed order can lack them while members are down, and a missed revocation is the worse error. A new process would also not know yet that the signer is revoked|
|**It is dropped once 5 caught-up members of one group lack it**|Chosen. A confirmed order is missing at 3 members and a liar at most. The same replies tell a new process that the signer is revoked|

**Fix.** Each exchange that brings a new revoked key asks the sender's group before it adds anything, and a pull from a group decides on all replies together. A reply says whether its node is catching up, so wiped members refute nothing. There is no Spin model; the argument is the count above.

**Test.** `revocation.TestLiarRelaysNoNewOrderOfARevokedOperator`.

**Cost.** Nine more calls for each process and new revocation, which take up to 2 s if the group is silent. One flag in a reply, within `sharevault/5`. An order that was never confirmed stops spreading once its signer is revoked.

**Bounds.** The [threat model](../../docs/reference/threat-model.md#what-no-revocation-can-do) has the two that no protocol avoids: too few answers, and nodes that have not heard of the revocation. This entry also listed `set-address --without-nodes`, but `integration.TestPublicationWithoutNodesRefusesTheMapFileOfARevokedOperator` and `TestPublicationWithoutNodesTakesRevocationsFromTheMapServers` show that it refuses.
