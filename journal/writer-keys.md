# Authenticating the writer of a value

## Problem

The payload's HMAC uses a key inside the payload, so whoever makes 8 shares also makes a valid tag.
A spare in a handoff group may return any slot to its home, and any possible holder may announce a
commit. A test with one node certificate stored 28 items, announced version 2, and `Get` returned
`"forged"`. That breaks "a lying node must not make a read return wrong bytes".

## Options

Only the chosen one was built; the others were rejected by reasoning.

| Option | Verdict |
|-|-|
| A home accepts a return only if its record shows that handoff | Useless alone: the same node can commit that record first. Not added. |
| Sign each value with the writer's certificate | No new key, and it would enforce rights. But each payload carries a certificate, each read verifies a signature, and every rotation of the authority must rewrite all values. |
| A MAC in the register's state | Nodes see it, so a node with a client's key could confirm a guessed secret. |
| **An HMAC inside the shared payload, under a key ring (chosen, d076679)** | Holds against any number of nodes. |

The envelope is a layer above `sharing`, whose API stays free of keys. It adds 41 bytes; the items of
256 B, 4 KiB and 64 KiB secrets keep their size. Verification takes 1.3–1.6 µs for 256 B,
2.3–2.4 µs for 1,400 B and 4.6–4.7 µs for 4 KiB (`BenchmarkVerifyEnvelope`, 3 runs, one core of a
shared machine).

## Found on the way

A home acknowledged a return if it held any item with the same header. A forged item that arrived
first would have let the handoff group erase the genuine one. The home now compares the digests.

## What remains

A lying node can still delete, block or roll back a path, and misreport its version: the version is
assigned after the split, so the tag cannot cover it. Every client holds the ring, so a client and
a lying node together can forge a value outside the client's rights.

Seeded and caught: no tag comparison (`TestReadRefusesAValueThatANodeWrote`), no digest comparison
(`TestHomeRefusesAReturnThatDiffersFromItsItem`).
