# A site outage stops renewal (fixed)

**Found by** a model tester, in the manual. A refresh needs all four stripes, so during an outage no secret with a stripe in that site gets new spares, and deaths elsewhere use them up.

**Why it stayed open.** A refresh of three stripes, as before the removal of a lost site, would invalidate the fourth: a secret with 16 durable shares would keep 12 until an operator rebuilds it. Restoring the fourth in a handoff site takes 8 shares, so it needs the masked sums of `rebuild`, which only an operator may order and which target no handoff group. That is a new protocol, and was not attempted. A put, or the removal of the site as lost, renews such a secret.

Deltas that are zero on the unreachable stripe would keep its items valid, but are not secret enough. They have 3 free coefficients instead of 7, so both writes together have 11 unknowns. Renewal exists to give a spare a second slot, and 6 such spares would hold 12 forms, while 7 nodes must learn nothing. This is a count of dimensions; nothing was built.

Repair onto a spare also waits while its own site is isolated. The brief permits that, and without a witness a rollback would give spares second slots.

## Fix

|Option|Verdict|
|-|-|
|The gateway reads the secret and splits it again|Simplest, but a background task would combine secrets|
|The terms of type 108, which are masked within one group|The sums of each group would show the dealer both source stripes, and so the secret|
|Park the stripe's deltas in a handoff group until the site returns|Needs a new kind of location, and nobody knows the digests of the sums|
|Rebuild orders with a handoff target|Sessions and signed orders on 19 nodes for each batch, and the target would hold a stripe of the old write that no record names|
|**Masked sums over two stripes, sent to the dealer**|It learns 4 shares, within its limit of 7 items. Three sums detect one wrong site. Chosen|

The helpers' X25519 keys are not authenticated. They keep an honest dealer from holding the secret; a dishonest one may read it anyway. A stripe costs 168 terms and two more round trips. The rate in an outage was not measured.

A region that holds two stripes of a key leaves no write quorum, so no refresh of that key can commit. Keys with one stripe there are renewed if a site within the region limit remains.

**Tests:** `TestRenewalContinuesWhileASiteIsUnreachable`, `TestSparesAreRenewedWhileASiteIsDown`; the simulation's dealers hand off too.

**A failing test.** A model tester saw `TestSparesAreRenewedWhileASiteIsDown` fail in 3 of 21 runs. In the two whose logs were kept, one of about 30 handed-off stripes had not returned 2 minutes after its site, although all nodes were up. The traffic suggests a new copy every 4 s. It did not repeat: 24 runs of the commit that recorded it passed, and 48 of a later one.

The likely cause is [a round trip of 0](../test-isolation.md), which a worker takes for unknown, so that it never polls that node. The owner then copies the stripe every 4 s and gets no ballot, as seen. Only the test network had been corrected. The transport now records at least 1 ns, which also covers a coarse clock (`transport.TestSampleOfZeroLeavesTheRoundTripKnown`). No log of the failed runs remains to confirm the cause.
