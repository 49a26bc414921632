# Logins, limits and the access query

## Problem

Every login method answered 405. The target was 100,000 live tokens on every gateway, with no round trip on a read, without any one region, and with the 30 s bound on a revocation. With one entry for each token, a gateway needed 5.2 s and 34 MB to load them, and every login would have synced the disks of all voters. A model tester had also read every account with a stolen token, unseen.

## Where a token lives

Vault's clients keep the same string after `renew-self`. A renewal must therefore be state that all gateways share. Only the last option was built.

|Option|Why not|
|-|-|
|An entry for each token, signed by the gateway|A write for each login, no login without a write quorum, and the 5.2 s|
|A signed token that lasts for its maximum TTL, with a renewal that only reports|The TTL would be a lie: an abandoned token works for a day|
|A signed token that cannot be extended|Vault Agent logs in again, but a program that only renews fails|
|A signed token, and an entry for each renewal|Agents renew all their tokens, so the set has 100,000 entries again|
|A key that all gateways share, for short MAC tokens|Nodes would store it, or an operator would distribute and rotate it. One stolen gateway could not be revoked alone|
|**A token that the gateway signs with its certificate's key. Each gateway appends its renewals to one entry of up to 128**||

## Decisions

- **A token carries no rights.** They come from the operator's role at each request, so narrowing a role needs no revocation, and a gateway cannot put more into a token.
- **The certificate is in the token** (780 characters). An entry for each gateway's key would make it about 200, but needs a write before the first login, and again after each renewal of that certificate.
- **An accessor holds the token's maximum expiry.** Nothing lists login tokens, so `token revoke` must derive from it how long the revocation lasts. A checksum catches a typing error, which would otherwise succeed.
- **The generation of a role is the first that is not revoked,** not a counter in the role. A concurrent `role set` could have overwritten a counter, and restored the tokens.
- **A login waits for one read.** Otherwise a login just after `role revoke-tokens` gets a token that dies within a second.
- **A gateway writes once a second.** Each write syncs every voter twice.
- **A role may occupy 40 MB.** Logins are free, so a loop of login and `revoke-self` could have filled the memory of all nodes.
- **No single-use secret ID.** Entries merge without consensus, and Vault Agent needs its secret ID again at the maximum TTL.
- **No default rate limit.** [The earlier attempt](not-shipped/tokens.md#rate-limit) chose 4,000 a second, which did not slow the measured theft, and is below what one gateway now serves.

## A horizon that is too high

The known issue asked for a command that lowers it. That is unsafe: the horizon has dropped revocations, so a lagging node's token, or any login token, would return. Spin shows it (`LOWER_HORIZON`). Instead there are many horizons, and a new entry takes the first that is below its expiry. No command is needed, and no highest index can be used up. The version of the writer key is bounded by the clock for the same reason.

## Who has read a secret

Nodes log each share that they send, but collectors prune those logs within minutes. So a collector first keeps 4.9 bytes for each share, at about 1 µs each.

- Leaving out the gateways' reads would save nearly all of the 68 GB a day, but would hide a stolen gateway key. Keeping them also proves that no gateway's access log is missing.
- My first rule made each missing second of a node's log a gap. With 30 deaths a day, no query would have succeeded. A read takes 8 nodes, so a gap now needs that many at once.

## Results

On 2 cores of a machine with a load average above 150.

|Check|Before|After|
|-|-|-|
|Verify a token from `token create`|2.3–3.1 µs, on another day|0.55–0.57 µs, from a cache of decoded entries|
|Verify a login token, of 1 and of 100,000||2.1–2.3 µs; 2.8–3.4 µs, both with one allocation that was then removed|
|Its first use at a gateway||82–90 µs|
|Count a request; with both rate limits and 2 CIDRs||43–61 ns; 184–195 ns|
|Start of a gateway with 100,000 renewed tokens|5.2 s and 34 MB for stored ones, on 4 cores|0.20–0.24 s and 2 MB|
|gzip of an access log||5.9 times smaller, 12.5 MB/s with its pauses|

One run of `_scripts/harnesses/login-load` against 40 nodes and 4 gateways on those 2 cores made 100,000 logins in 97 s, renewed each at another gateway in 62 s, revoked 1,000, and looked each up at every gateway in 118 s. All answers were right, and none was 503. A gateway then had 320 MB of resident memory, and a node 78 MB and 3.5 MB of files.

The manual's own example failed on a real cluster: `vault write secret_id=@FILE` sends the line feed, which Vault Agent and the hvac test had removed.

## Independent review

A model that wrote none of this code found five faults by reading. Each test failed before its fix.

|Fault|Fix|
|-|-|
|A read can miss an interrupted `role set`, and the next one took the same version. The payloads then decided: `read+write+delete:*` replaced a later `read:a`, and 3 of 12 deleted roles returned|The version is the time. That needs the operators' clocks to differ by less than the time between the two commands|
|A gateway that had seen an interrupted `revoke-tokens` issued the next generation, which the repeated command left valid|An intent is durable before its revocation (`token_generation.pml`). Revoking one more generation only moves the fault, and a write-back by the gateway would make logins need a write quorum|
|A JWT that was checked before `role set` and `revoke-tokens`, during a fetch of keys, got a token of the new generation|A login compares the role again after it has taken the generation|
|`access query` matched shares with the requests of all gateways, so a busy path hid a missing log|The record of a start names its gateway: 22 bytes for each read or change|
|A copy of a log that ended up to 45 s before a read hid that read|7 s. Closing that needs heartbeats in idle logs|

On 40 nodes and 4 gateways, it saw no further fault: expired, swapped and revoked secret IDs, 12 invalid JWTs, 3 foreign certificates, and requests beyond each method's role were refused. An isolated gateway accepted revoked tokens for 28.1 s. A revoked gateway still answered a login just after its revocation, and another gateway refused its earlier token at once. None of 19 credentials was in 585 files or an error.
