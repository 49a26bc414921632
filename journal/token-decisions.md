# What a gateway decides by

Testers showed that tokens outlived their documented ends in four ways. In each, a gateway acted on a value that nothing had confirmed: an earlier verdict, an entry from a failed read, or its own clock. The options were compared by reasoning and against the existing tests, not by measurement.

## The generation of a login

|Option|Verdict|
|-|-|
|Each login needs a successful read after its arrival|Not enough: the revocation can arrive during that read, after the answers that lack the role. `token_exclusion.pml` finds this as `CONFIRM_AT_END`. It would also refuse all logins in each short partition|
|`role revoke-tokens` writes the role again|A node stores a delivery entry by entry, and pages and gossip can separate them|
|Add entries to the copy only after a successful read|A cut-off gateway would ignore revocations that it has seen|
|**Remember the last arrival before the start of a successful read**|Chosen. One number, no format change, and other roles keep logging in|

## Time

|Option|Verdict|
|-|-|
|Refuse a login time over a minute ahead|Only defers the token by 40 days, and misses a slow verifier. Kept for tokens of earlier releases|
|Use the nodes' time|The existing value is the earliest site, so one slow site would extend every token. Even a median answers wrongly if the nodes share a wrong time server|
|Refuse everything above a skew|Stops tokens that no clock calls expired. An existing test requires that such a token works while all nodes are a day ahead|
|**A range between the local clock and the median site**|Chosen. Right whichever of the two is wrong, with no tolerance to tune: valid at both ends is accepted, expired at both is 403, and the rest is 503|

The first draft took the median of the read quorum. With 4 sites that is 2, one of them the gateway's own, and a site's time server misleads its gateway and its nodes together. So a read whose sites disagree now waits 0.5 s for the others. If only 2 sites answer and disagree, the local clock decides.

The sites' times are known to within the duration of the read. A local clock inside that interval counts as right, so a healthy cluster decides as before. The interval advances by the monotonic clock, which shows a jump of the wall clock before the next read.

## When to check

Returning a deadline with each verdict would save the second verification, but would miss a revocation that arrives during the request. A verification needs no I/O, so the gateway repeats it.
