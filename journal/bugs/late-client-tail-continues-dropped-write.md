# The late tail of a killed gateway left a gap in `secrecy`

**Found by** a model tester, once. A model reviewer proposed the cause, and a unit test reproduced it; the logs of the sighting were not examined.

**Symptom.** A gateway restarted 150 s after it was killed, and the audit had a permanent gap.

**Cause.** Its tail had a second batch of a write that the audit had dropped meanwhile. The item had never left the gateway.

**Fix.** A later batch is ignored if the receiver's log of that time is complete and read, because any receipt has been evaluated then. A receipt that comes later still lacks its send, and is a gap.

**Test.** `audit.TestLateTailOfAClientContinuesADroppedWrite`.
