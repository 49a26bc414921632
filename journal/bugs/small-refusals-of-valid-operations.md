# A client certificate with a negative serial number failed a gateway's handshake

**Found by** a model, by reading the code. It also failed for callers that use a token.

**Cause.** A gateway requests a certificate from every caller, for logins, and Go's parser rejects such a serial number since Go 1.23.

**Fix.** `go.mod` sets `x509negativeserial=1`. No decision depends on the sign of a serial number.

**Test.** `gateway.TestClientCertificateWithANegativeSerialNumberPassesTheHandshake`.

This entry also listed `node drain` during a failover and `HTTPS_PROXY`, which have their own entries.
