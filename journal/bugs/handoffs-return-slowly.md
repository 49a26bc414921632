# Handoffs return more slowly than an outage creates them (open)

**Found by** a model, in a measurement.

**Symptom.** They returned at about 330 a second, or 17 for each busy gateway, while an outage creates 1,333. At full size, 3.3 million of 3.4 million were left at the end of the run. By reading, a return whose commit notices are all lost can wait 30 minutes, and a member that runs another's return step cannot list a secret for renewal.

**Cause.** Each return needs a gateway's ballot. See [the design](../handoff-returns.md).

**State.** Partly fixed: [batches](../handoff-returns.md#batches) return 864 to 1,046 a second on 120 nodes under load (`delegation.TestReturnsWithEqualVotersShareABatch`). At [full size](../where-the-time-goes.md#the-fourth-run), 540,000 fell by 750 to 2,100 a second under load, and to 14,000 within 9 minutes. The rest is open.

**A bound without CPU cost.** Twelve gateways with clients permit 1,536 a second, but owners select them at random, so some steps wait while another gateway is idle. With real brokers and queues and modelled owners, 20 owners reach about 1,150 a second, and 30 about 1,290 (`delegation.TestTwelveGatewaysReturnFewerHandoffsThanAnOutageCreates` has 20). An in-process cluster of 5 sites with 40 owners, 55 ms between sites and 8,014 handoffs peaked at 860 and 1,300 a second in two runs on virtual time. A better spread or a higher rate would take more from reads, whose p99 already misses its target, so neither was built. This does not explain the rate of 60 gateways at full size.

In those runs the site had been cut off, not restarted. For 7 s after it was reachable, the steps of the two owners that I traced returned nothing, and so stayed at 4 stripes. By inference, the homes lacked the records. That delay was not measured with a large backlog.
