# A resent or delayed HTTP write applies twice, or over a later write (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Clients [resend](../../docs/http-api.md#clients) after a broken connection, so a put without `cas` can apply twice, also after another's acknowledged put. A proxy that holds a request can deliver an abandoned put or purge late. Use `cas`.

**Cause.** Vault's API has no request ID, so a gateway cannot tell a repetition from a new write. It drops a change only if [its own connection ends](abandoned-purge-erases-later-write.md).

**No fix is possible within Vault's API.** In one execution a client resends a put whose response it has lost. In another it gives that put up, reads the other client's value, and deliberately puts its own again. The gateways receive the same bytes on the same connections, since the read can be anyone's. Dropping the request loses an acknowledged write in the second, and applying it is the symptom in the first.

|Attempt, by reasoning|Why it fails|
|-|-|
|Drop a put that equals a retained version of the same token|A return to an earlier value is a plain use, and would be lost|
|The same, only if the first response could not be sent|A gateway's write succeeds although a proxy or the network then loses it, and the resend can reach another gateway|
|Refuse such a put|It breaks that return for every Vault client|
|An idempotency header|No existing client sends one. `cas` already is one, and `cas_required` enforces it|

**State.** Not fixed. The expected-to-fail test is `gateway.TestResentPutOverwritesALaterWrite` (the resend only).
