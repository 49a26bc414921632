# A long secret in the Shamir format got no refresh during a site outage

**Found by** a model tester, on the real programs, minutes after [the refresh into any layout](../refresh-relocation.md) was merged. No release had it.

**Symptom.** With `item_format = "shamir"` and a site down, no gateway refreshed a secret above about 28 KB. Of 20 secrets, 16 kept 6 retired holders.

**Cause.** The request to a new holder contained all 9 sums of its item, and a client may send 256 KiB. The unit tests had short items and no transport.

**Fix.** The request has the first sum, and a digest of each other. The holder pads its item again for each, and compares. Terms are fetched in replies of at most 1 MiB, which also bounds the dealer's memory.

**Test.** `refresh.TestMessagesForTheLongestItemsFitTheTransport`.
