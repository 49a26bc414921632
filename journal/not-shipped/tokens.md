# Additions to tokens.md

**Not shipped.** These passages extend [tokens.md](../tokens.md). Their code exists only in commit 66d0846, which squashes the commits named below.

## Rate limit

A stolen token read 10,000 secrets in 9 s, unnoticed. That is 1,100 a second, and a site's design load, which one token may carry, is 2,000. So no default both admits the documented load and slows that thief. Only the last option was built.

|Default|For|Against|
|-|-|-|
|100 a second|The theft takes 100 s|A service that is provisioned as documented fails at 5% of its load|
|The same for new tokens only|No failure at the upgrade|Tokens last 30 days, so the failure comes with a later rotation or a new service|
|Learned from the token's history|Tight for quiet tokens|Refuses a monthly job, and a failover to a gateway that has no history, at the worst time|
|**4,000, a limit for each token, and an alert from the history**|Nothing documented breaks, also when a gateway takes over a second site. A wrong guess from the history costs an alert, not an outage|The default alone does not slow that thief|

`token limit` lowers a limit without a new token, and a rotation inherits it by name, so it is set once. With a limit of 50, the test admits 500 of those 10,000 requests. The alert fires for them with any limit, unless the token's own peak is above a third of that volume.

- A limit applies at each gateway. A shared one would need a round trip or a coordinator.
- The limiter is one compare-and-swap on a word of the token: 38–50 ns with a clock reading, on 1 and 4 busy cores, and no allocation. `rate.Limiter` takes a mutex, which all requests of a site's one busy token would share.
- Series exist for exactly the tokens in the table, from 0, so `increase` sees a first burst and no request adds a series. The monitor reads a path without them.
- The table stays in format 1 until a limit differs from the default. A conversion adds 2 bytes for each token, so a full table could not have been written back, not even for a revocation.

## Terraform

A test that sent the provider's request body passed, but the real provider 5.9.0 failed on each update. It stores the metadata settings that it has read, and writes them back, which answered 405. The gateway now accepts a metadata write that changes nothing. The provider's transcript is compared with that against Vault.

