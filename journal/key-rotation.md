# Revoking certificates and rotating keys

## Problem

A stolen client certificate was valid until it expired, a node key could change only by replacing
the node, and changing the authority was a manual procedure that nothing checked. Alternatives below
were rejected by reasoning, not built. Figures are from a shared machine with 40 loopback nodes.

## Revocation (da0de19)

| Option | Verdict |
|-|-|
| A CRL signed by the authority | Needs the offline key in an emergency. |
| A list in the vault, like the token table | Nodes may not read secrets. |
| Orders that count only while their signer is unrevoked | Depends on the order of delivery: a wiped node would forget what a revoked operator had rightly revoked. |
| **A grow-only set of operator-signed orders (chosen)** | Converges. Only a live operator's connection adds to it. |

An order names the public key, because a renewal keeps the key and changes the serial number. In one
run, all connections were closed 1.0 s after the command, and a node that had been down had the order
4.1 s after its start. Map servers contact no node, so the command delivers to them directly.

## Node key (04dec08)

Wrapping a data key would make a rotation instant, but the old key and any old copy of the wrapped
key would then open all later data. Instead, the store opens each segment with the key that matches
its name, and marks those under a previous key as due for compaction. That adds no new write path:
a test cuts the power at each of the rotation's 73 disk operations.

`retire` needs positive evidence. "No segment under the old key" is also true for an idle node that
has not restarted, and would then write under the deleted key. So it also requires the epoch state
under the new key, and it syncs the directory, since an unsynced removal can come back.

## Writer key and authority

The authority's `retire` opens a second session that trusts only the new authority, and so tests what
will happen instead of predicting it. In two runs of `TestKeyRunbookUnderLoad` that covered all three
rotations, none of about 2,750 operations each was refused or indeterminate.

Two bugs surfaced:

- **Check-and-set undoes a delete.** A delete keeps the version, so a rewrite of version 3 would have
  restored a secret deleted after its read. `client.Replace` adds the condition. The gateway's `PATCH`
  had the same race, and answered 200 with the deleted members restored.
- **The audit failed after any operator read the token table**, which each `token` command after
  the first does. It now permits an operator that one key.

Seeded and caught: no rewrite of old segments, no erasure of the old state slot, no delete condition,
and no revocation check on each message.
