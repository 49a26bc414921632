# A modified writer or an operator can direct a second stripe to a site or node (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** A false [history of sites](../../docs/reference/map-changes.md#items) from a client that may write the path lets a move give one site 8 shares. An operator who controls a target and a spare of a [rebuild](../../docs/reference/rebuild.md) obtains the secret.

**Cause.** No node knows where a writer has sent items, and a helper trusts the order about spares. [Nodes cannot falsify the history](k33-site-history.md).

**Fixed: the padded terms of a refresh.** An operator with a member of a primary group and any second node obtained the secret. The second node posed as the helper for any item, so the first learned a sum of its own item and that one. A spare as the new holder also received a whole stripe.

|Option|Assessment, by reading|
|-|-|
|Check the helpers against the record|An operator runs ballots, and so writes the record|
|Let only gateways move stripes by a refresh|`rebalance` would need a gateway, and a new kind of delegated task|
|Helpers derive the deltas, so that no dealer knows them|It also covers a false map, but sums over different helpers must then agree on each delta. A new protocol|
|**Only homes take part, and two helpers of a group confirm its stripe**|It needs no record and no message. Chosen|

A term is computed only for the item that its helper has, and the sum is random without it. One honest member therefore refutes a false stripe, and a home's position fixes its slot. Each colluding node obtains one further item for each map that an operator signs.

It costs availability: an operator's move by a refresh waits while a new home is dead, as a rebuild does, and uses no item of a spare. `refresh.TestOperatorWithTwoNodesObtainsNoItemOfAnotherNode` and `TestOperatorMovesAStripeWithAnItemOnASpare` fail without the change. `model/relocation_claims.pml` enumerates the claims.

**Reproduced.** A client with `write` alone runs one ballot that clears the history of another's write, and the next move gives a site 8 shares (`integration.TestWriterThatErasesTheHistoryGivesASiteTwoStripes`; one run without that ballot gave it 4). The rebuild is worse than the manual said. The spare yields not only its own stripe: after a ballot that names its group for another stripe, it yields that one too (`rebuild.TestOperatorWithATargetAndASpareObtainsTheSecret`, whose fixture commits that record directly). An operator can also create a token, but that leaves access records.

**State.** Neither is fixed. The rule of the refresh would bar spares from a rebuild, and so leave a secret unrebuilt whose last 8 items include one. A confirmation of the spare's slot by a second helper needs another choice of sums. Neither was built.
