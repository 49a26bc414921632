# The pace of returning handoffs

## Problem

A site's outage under the design load leaves 1,333 handoffs a second. They should return 5 times as fast, without delaying reads. A
review had seen their return raise a read p99 from 50 to 1,060 ms on shared cores.

I ran 60 nodes on 4 cores, with 3,329 handoffs and no clients. It showed two things:

- **For 16 s after the site's restart no stripe returned, and all 4 cores were busy.** The profile had prepares, accepts and commits. The
  site was reachable but catching up, so it refused every item, and each refusal caused the empty ballot that informs a home. Those ballots
  competed with the catch-up for which they waited.
- A return cost 14 ms of node and 2.6 ms of gateway CPU time, where a put cost 19 and 5. So 5 times the rate of their creation is 1.2 times
  the write load. A fixed pace is either below that or takes capacity that a cluster may not have.

## Options

|Option|Result|
|-|-|
|16 stripes in a step, and twice its time idle|The former rule. It slows only once queues have doubled the step's time, and 400 owners decide alone|
|Each owner adapts to the time of its ballots|Not built. That time differs by 100 ms between keys, and the delay to detect is 2 ms|
|One ballot for many keys|Not built. It is the only large saving, and a new register protocol|
|One `describe` call for many stripes|Not built. They are 20 of about 230 messages|
|**The gateway admits the ballots through the throttle of bulk jobs, and owners follow by their step size**|The gateway already measures the queueing of client calls, its own included|

An owner also asks a primary group whether it is catching up, once after each failure and at most once a second.

My first limit was 1,024 ballots, with a floor of 16 on each gateway. That floor alone saturated a small cluster without delay
between its sites (read p99 32 ms quiet, 274 ms in the return, on 4 shared cores), so the limit is 256. A ballot also waited for its slot
within its own timeout. Behind a long queue each would have started just before that, which I found by reading.

During an outage each owner read the record of every queued stripe every 4 s. It now reads at most 5,000 a second.

## Results

**The target is not shown, and neither is a gain.** `scripts/handoff-benchmark BINARY DIRECTORY 36000 3600 22`, 120 nodes on 32 vCPUs,
one run each. The host withheld much CPU time, and far more in the second run, whose reads were slow before any return.

|Pace|Steal, CPU-s|Stripes a second; the target is 1,000|Read p99 quiet, during the restart, during the return, ms|
|-|-|-|-|
|The former rule, on `3353e12`|82|755|56, 78, 294|
|`3353e12`|289|338|63, 1,600, 569|

No request failed, and no answer was wrong. The comparison needs three runs each without steal time.
