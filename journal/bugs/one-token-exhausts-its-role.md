# One holder of a role blocked its other tokens

**Found by** a model, by reading the code. Its stalled requests took the slots of the whole role, and its self-revocations made `revoke-self` and `renew-self` answer 503 for all.

**Cause.** The limits apply to a role, because a login yields any number of tokens. See the fixes of [slots](stalled-uploads-block-all-tokens.md) and [self-revocations](self-revocations-block-operator-revocation.md).

**Fix of the slots.** In a full account, a new request evicts one that has waited 1 s for its caller. An evicted upload gets 503 and has no effect; an evicted response is cut off. That needs no identity, unlike a share for each token, which a thief with the credential would multiply. If an HTTP/2 stream cannot be reset within another second, its connection is closed.

**Fix of the changes.** One byte of a token's ID is a digest of its subject. In a full role, each of the 256 values keeps 1/256 of the limit. Revoking the whole generation in a full role was rejected: the thief could then end all tokens at will.

**Tests.** `gateway.TestNewRequestEvictsAStalledOneOfItsAccount`, `login.TestFullRoleAcceptsTheChangesOfAnotherCredential`.

With 2,200 stalled HTTP/2 uploads under the reader's own token, a real gateway refused 0 of 10 reads in each of three runs, against 10 of 10 at 32ddcf31. With 16 stalled listings it refused 0 of 30 listings, against 30, in one run each.

**Cost.** An account can hold twice its requests for a second, and a role twice its entries. A token's ID has 56 random bits, not 64.

**Bound.** A thief still blocks these two calls for [the holders of its own credential](../../docs/reference/threat-model.md#what-no-revocation-can-do), and one with many subjects for more. A flood of complete requests needs `--rate-limit`.
