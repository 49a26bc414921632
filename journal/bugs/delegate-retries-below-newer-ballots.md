# A delegate retries below newer ballots (fixed)

**Found by** simulation seed 1093001 at 65e2c59 and ed827e2: a put that began after the faults had ended was indeterminate at its timeout of 5 s. It had no effect, and no answer was wrong. The checker is right, and the seed still fails:

    go test ./internal/sim -run 'TestSeeds$' -seeds 1093001 -events

**Cause.** A preempted delegate waits, and then takes the later of its clock and 1 µs above the floor that it learned *before* the wait. The clock normally exceeds the ballots that finished meanwhile. In this seed a clock jump had left the path's ballots about 100 s ahead, so the other worker's ballots during each wait defeated the next attempt. The waits grow with the delegate's estimate of the queueing delay, which was still 0.7 s, and their bound reached 7.5 s. New commands of the path queue behind them.

|Time|Event|
|-|-|
|12.3 s, 13.7 s|Both relays pass the put to the waiting worker|
|13.5 s, 15.5 s|That worker's ballots are rejected|
|14.3 s|A node has the put fenced as abandoned. The seed runs the nodes' timers 8 times as fast, so their 15 s take 1.9 s|
|15.2 s|The client's own ballot finds the fence. The writer waits for the pending relays, although the unchanged version shows that the put never applied|
|17.3 s|The put times out|

With the nodes' timers at normal speed from 12.3 s on, the client's own ballot applies the put after 3.0 s. By reading, real clusters see that delay, and fail only requests with a shorter timeout or without the right to run a ballot. It was not tried on real processes.

**Attempts.**

|Change|Result|
|-|-|
|The writer retries at once if the fenced version is below any that the put could have|The seed still times out|
|From the third backoff on, a bound above 1 s is added to the floor|The seed passes, but its schedule differs before the put. Not kept: the bound exceeds the actual wait, so this moves ballots ahead of correct clocks|

**Design, not built.** Add the measured wait to the floor. That changes which delegate wins on a hot path with skewed clocks, and needs measurements there.

**Fix.** [Tickets and reservations](../hot-paths.md). Tests: `register.TestDelegateSucceedsAmongBallotsThatAreAheadOfItsClock`, and the seed in `sim.TestPutSucceedsAfterAClockHasMovedTheBallotsAhead`.
