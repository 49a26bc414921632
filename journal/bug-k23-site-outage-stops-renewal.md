# A site outage stops renewal (open)

**Found by** a model tester, in the manual. A refresh needs all four stripes, so during an outage no secret with a stripe in that site gets new spares, and deaths elsewhere use them up.

**Why it is open.** A refresh of three stripes, as before the removal of a lost site, would invalidate the fourth: a secret with 16 durable shares would keep 12 until an operator rebuilds it. Restoring the fourth in a handoff site takes 8 shares, so it needs the masked sums of `rebuild`, which only an operator may order and which target no handoff group. That is a new protocol, and was not attempted. A put, or the removal of the site as lost, renews such a secret.

Deltas that are zero on the unreachable stripe would keep its items valid, but are not secret enough. They have 3 free coefficients instead of 7, so both writes together have 11 unknowns. Renewal exists to give a spare a second slot, and 6 such spares would hold 12 forms, while 7 nodes must learn nothing. This is a count of dimensions; nothing was built.

Repair onto a spare also waits while its own site is isolated. The brief permits that, and without a witness a rollback would give spares second slots.

**Test,** expected to fail: `TestRenewalStopsWhileASiteIsUnreachable`.
