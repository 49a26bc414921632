# A resent or delayed HTTP write applies twice, or over a later write (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Clients [resend](../../docs/http-api.md#clients) after a broken connection, so a put without `cas` can apply twice, also after another's acknowledged put. A proxy that holds a request can deliver an abandoned put or purge late. Use `cas`.

**Cause.** Vault's API has no request ID, so a gateway cannot tell a repetition from a new write. It drops a change only if [its own connection ends](abandoned-purge-erases-later-write.md).

**State.** Not fixed. The expected-to-fail test is `gateway.TestResentPutOverwritesALaterWrite` (the resend only).
