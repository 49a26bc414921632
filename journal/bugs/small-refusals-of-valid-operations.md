# Three valid operations are refused (open)

**Found by** a model, by reading the code.

**Symptom.** `node drain` ignores suspensions, and so refuses too much during a failover. `import --from-vault` ignores `HTTPS_PROXY`. A client certificate with a negative serial number fails a gateway's handshake.

**Cause.** The drain counts quorums without the suspension, the importer's transport has no proxy function, and Go's parser rejects such a certificate.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
