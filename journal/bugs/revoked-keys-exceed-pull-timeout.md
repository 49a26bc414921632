# Thousands of revoked keys exceeded the timeout of a pull

**Found by** a model reviewer, by calculation. With 100 Mbit/s it measured only a delay.

**Symptom.** A new process pulls 4,000 revoked keys from 10 nodes within 2 s. That was 2 MB from each, so below about 80 Mbit/s it never succeeded, and the process shipped no log.

**Cause.** One reply held the whole list, and each order its signer's certificate.

**Fix.** A repeated signer is omitted, so an order takes 97 bytes, not about 530. By the same calculation, a full list now needs about 15 Mbit/s.

Pages of 512 orders, which a process kept after a timeout, were built too and needed 2 Mbit/s. They were dropped: a process now [reviews a whole reply](revoked-operator-keeps-some-power.md) for late orders of revoked operators before it adds any.

**Test.** `revocation.TestReplyHoldsEachSignerOnce`.

## Neighbouring limits that stay

|Limit|Reached, by calculation|Why it stays|
|-|-|-|
|4,096 revoked keys|After 3.7 years, if 60 gateways die as often as nodes and each key is revoked|Every pull names all known orders, and map servers exchange the whole list every 2 s. A higher limit needs digests in both protocols. It is [a known issue](destroyed-paths-keep-their-records.md)|
|4 joins in a group within a day|About 19 times a year|5 members of a group can vouch for the join of a revoked provisioner. The refusal names the time at which the join is permitted, and an operator can replace the node at once|
|200 gaps in the audit's report|On the seventh day|Only the list is shortened. The verdict keeps the older gaps|
