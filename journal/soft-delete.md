# Soft delete, and requests that are only partly understood

## Problem

`vault kv delete` is reversible in Vault and was final here. The gateway also ignored whatever it did not read, so `DELETE ?version=1` erased version 2, and `"cas": null` or a second `"options"` overwrote.

## Where the deletion lives

Compared by argument.

1. **Move the value to a trash path.** It needs the plaintext, 28 new items and two registers, so it is not atomic and needs the right to read.
2. **Delay erasure by a timer on each node.** Repair would not cover the items, an undelete would race 28 timers, and one wrong clock would erase.
3. **A state that keeps its write** (chosen). `HasSecret` now means "the items are kept", so repair, refresh, moves and rebuild needed no edit. Only reads, listings and rights use `IsReadable`.

Expiry is a conditional command. The first guess was that the nodes' bound on a ballot's time would stop a proposer with a fast clock; that bound is 100 years. Refusing an early expiry at accept would block the key, because later ballots adopt a proposal that a minority accepted. So promises carry the voters' clocks, and the proposer disables the command unless 11 agree, one more than a group.

`metadata delete` does not restart versions at 1 as Vault does: a check-and-set from before it could then succeed on an unrelated secret. The gateway accepts `cas: 0` on such a path instead.

Key rotation lists paths, so it does not see soft-deleted values. Finding their keys needs a new scan and a read of hidden values. `keys writer remove` keeps the previous ring in a file instead, so a later undelete loses nothing.

## Strict requests

Each route declares its parameters and whether it has a body. `encoding/json` silently merges duplicate names and replaces unpaired surrogates, so the gateway parses with `go-json-experiment/json`, which refuses both. `BenchmarkHandler/PUT` went from 43 to 26 µs, in one run each on a loaded machine.

Escapes are removed only from an object that exceeds the limit with them. Removing them always would make a repeated import see earlier imports as conflicts.

Terraform sends `"cas": 0` beside `"options"` for "unset", and Vault ignores that field. The gateway ignores 0 only in that shape, and applies another value as a condition, except on creation.

## Concurrent PATCH

Eight optimistic attempts failed 63 of 200 patches from 8 clients. Patches of one path now queue in each gateway, so only gateways compete, and they retry for 20 s. The nearest gateway then wins every check-and-set, so each pauses for 2 to 4 attempts after 8 patches. In virtual time, with 3 gateways at 20 to 30 ms and 9 clients for 40 s, a patch timed out in the one run without the pause, and none in 60 runs with it. Merging the queued patches into one write would be faster, but would give several patches one version.
