# The automatic rebuild never progresses in a large cluster (open)

**Found by** a model tester, on real processes.

**Symptom.** Its order holds the certificate of every participant, and nodes refuse over 256 KiB from a gateway. That happened with 200 nodes that had renewed their certificates, and by calculation does with 600 that have not. Stripes beyond local repair stay lost until an operator runs `rebuild`.

**Cause.** `createBatches` bounds tasks and terms, but not participants, whose certificates take 450 bytes each, or 1,300 after a renewal. Gateways rebuilt none of 800 stripes in 2 of 2 runs. The proposed fix is to split batches by their encoded size.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
