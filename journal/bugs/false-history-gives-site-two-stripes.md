# A modified writer or an operator can direct a second stripe to a site or node (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** A false [history of sites](../../docs/reference/map-changes.md#items) from a client that may write the path lets a move give one site 8 shares. An operator who controls a target and a spare of a [rebuild](../../docs/reference/rebuild.md) obtains that spare's stripe, and with a member of a primary group and any second node obtains the secret through a [refresh](../refresh-relocation.md#what-it-costs).

**Cause.** No node knows where a writer has sent items, and a helper trusts the order about spares. [Nodes cannot falsify the history](k33-site-history.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
