# Sixteen addresses can occupy a node's handshakes (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** They need no certificate, and [block new connections](../../docs/reference/transport.md#limits) to that node.

**Cause.** A node bounds its concurrent handshakes in total and for each address, before it knows the caller.

**State.** Not fixed. The expected-to-fail test is `transport.TestSixteenAddressesOccupyAllHandshakes`.
