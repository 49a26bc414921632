# The automatic rebuild was slow at full size

**Found by** the full-size run. After 5 members of one group were wiped, 856,000 stripes were beyond local repair. The gateways rebuilt about 340 items a second, and 770,000 stripes were left after 8 minutes.

**Cause.** A group ran one round at a time. A round takes 1,020 keys, and took about 3 s, with the damaged group 27% idle.

**Fix.** After a round with progress, a group runs one round for each 8,192 stripes of its backlog, up to 8 at once.

**Measured** with full nodes at [a fifth of the size](../where-the-time-goes.md#the-run-at-a-fifth-of-the-size): about 2,000 items a second at first, and the rebuild finished. At full size, the collectors were deferring the gateways' logs in that run, which cuts the budget to a tenth: by calculation 1,200 items a second.

**Test.** `rebuild.TestLargeBacklogGetsConcurrentRounds`.
