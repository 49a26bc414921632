# Only running nodes refuse a revoked collector (open)

A model tester revoked the certificate of the only collector; `status` exited with 0 and did not report it.

Cause: only `node.openMessageLog` sets `logship.Network.IsRevoked`. By reading, clients, gateways, `log ship` and the check before an authority is retired therefore accept that collector too.

No fix has been tried: these callers must first obtain the revoked keys.

Test: `logship.TestClientOptionsLackRevocationCheck`, expected to fail. It shows the missing check, not a shipment.
