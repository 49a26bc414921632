# Placement by distance

## Problem

With the 396 permitted sets of 4 sites used equally, the read floor of the reference topology is 27/49 ms (p50/p99). Measured reads were within 8 ms of it, so only another placement could lower them much.

All figures here are computed floors, for uniform keys and equal traffic from each site.

## What is possible

A linear program over the 396 sets (SciPy's HiGHS, outside the product), with equal load and a write floor of at most 101/156:

|Bound on a pair of sites|Bound on a region|Read p50/p99|Mean|Third site p50/p99|
|-|-|-|-|-|
|Uniform placement (about 11%)|(43%)|27/49|25.4|39/78|
|None|None|15/43|19.7|47/78|
|24%|53%|15/43|21.9|43/78|
|17%|53%|15/43|22.1|42/78|
|14%|53%|15/43|22.3|42/78|
|12%|53%|15/43|22.7|41/78|
|24%|45%|24/43|23.2|41/78|

43 ms is the optimum. The p99 costs almost no exposure. The p50 of 15 ms needs two sites in the client's region for half of all secrets, which is exactly the region's exposure.

## Options

|Option|Result|
|-|-|
|The linear program in the product|Not built. At 64 sites it has 635,000 columns and 2,016 pair rows, and gonum's simplex is dense. It would still need rounding to 1,024 ranges and a second program for the moves, and floating point differs between platforms|
|Annealing of the ranges by swapping two stripes' groups, in integers|**Chosen.** 15/43 with a mean near the program's (22.0 against 21.9 at the 24% bound). A swap keeps each group's load, and the number of moves is one more term of the energy. 2 s for 12 sites, 12 s for 64|

The search bisects a tail limit that 99.5% of the reads must meet, and then lowers the mean. A limit for exactly 99% would leave the measured p99 on the edge of the next value.

The map stores the target. Planning again after each batch would take seconds, and need not give the same target.

## Bounds

|Pair bound, times uniform|Reference: pair; read|Moves to adopt|64 sites: read p99|Commit|
|-|-|-|-|-|
|2|22%; 15/43|692|51.4|00bfdc5|
|1.5|17%; 15/43|507|51.4||
|**1.25**|14%; 15/43|504|51.3||

The first guess, 2, doubled what two sites reveal for 0.4 ms of mean latency. The bound also keeps each site sharing ranges with all 11 others, which spreads a rebuild. The region bound of 1.25 gives 53 to 54%, a few points above the 50% that the p50 needs. (The 64 sites of this table have fractional round trips, and differ from those of the test.)

## Fewest moves

A transport program from the exactly uniform distribution to 15/43 needs 478 moves. The search needs 481 to 492 from sampled uniform maps.

What failed, in the drain of one of 12 sites (425 moves only for the load, at the pair bound of 2):

- **A fixed price of a violation.** At 6 moves the search ended infeasible, and the repair pass walked at random to 2,292 moves; at 16, 1,062; at 48, 609. The price now doubles until the limits are met.
- **Limits that the optimum only just meets.** After the pair bound was tightened, the search stuck 11 samples above the tail limit, and the fallback drained one group with 1,495 moves. With a tail of 0.8% for the target it takes 85.
- **No limit on the mean** saved 5% of the moves on the reference topology, but doubled them at 64 sites (2,180 against 1,095), where the mean is the only smooth term.

## With a site down

The gain disappears. The p99 is then set by the third-nearest site, which the placement moves slightly away: 30/76 against 31/70 ms for the worst site (30/70 for a cluster that adopted it). No bound was put on this. With 6 sites both are 34/68.

## Measured round trips

On a local cluster of 6 sites with a load average of 140, `rebalance --measure` was 0.7 to 1.4 ms above the topology for all 15 pairs. It made 378 moves, the floor's p99 in `bench` fell from 49 to 39 ms, and a second measurement planned no move.
