package sharing

// # Stored items
//
// A stored item is key ID (16), write ID (16), birth (varint), 4 + stripe (1), slot (1), 7 digests, length
// (varint) and data. Layout 1, which has the plain stripe and digests of 32 bytes, is still read.
//
// # Masked sums
//
// In these formulas, ‖ is concatenation, sizes are in bytes, and fixed-width integers are big endian.
//
// A repair restores an item from 3 or 4 items of its stripe. A rebuild restores any item from 8 other,
// linearly independent items of its write. In both, a spec names the target and the helpers, and each helper
// derives the unique coefficients that express the target item in the helpers' items. A spec carries no
// coefficient, so it can yield only one of the 28 items.
//
//	transcript   = label ‖ spec ‖ each helper's coefficient (2) ‖ item length (4)
//	contribution = coefficient · item + sum of mask(pairwise key of self and j, transcript) over the other helpers j
//	E = AES-256 under SHA-256("sharevault mask key v2" ‖ key)
//	h = SHA-256(transcript)
//	mask ID (16) ‖ mask(key, transcript) = CTR keystream of E from the counter block E(E(h[:16]) XOR h[16:])
//
// The target adds all contributions and compares the sum with the writer's digest. Masks cancel only in the
// complete sum, and only if all helpers used the same transcript. Any other sum is pseudorandom.
//
// In a spec, identifiers are 16 raw bytes and all other fields are unsigned LEB128 varints.
//
// Specs:
//   - Repair, label: "sharevault repair mask v1".
//   - Repair, spec: Epoch number, epoch nonce, repair ID, write ID, stripe, target slot, target member,
//     target incarnation, helper count, helpers.
//   - Repair, helper: Member, incarnation, slot.
//   - Repair, valid if: Members and slots are distinct, and the helper slots are a minimal set that
//     determines the target slot.
//   - Rebuild, label: "sharevault rebuild mask v1".
//   - Rebuild, spec: Rebuild ID, write ID, target, helper count, helpers.
//   - Rebuild, helper: Group, member, incarnation, stripe, slot; the target has the same fields.
//   - Rebuild, valid if: Nodes and items are distinct, 8 helpers hold independent items, and no group has two
//     stripes.
//   - Relocation, label: "sharevault relocation mask v1". The spec is that of a rebuild, with 1 to 8 helpers whose
//     independent items determine the target's, and distinct nodes. The target follows the helpers as a
//     participant with the coefficient 0, whose masks are the pads.
//
// The arithmetic does not authorize the target. A node that obtains 8 different items can compute the secret,
// so a helper must check that the target is assigned to the slot.
//
// # Degraded reads
//
// A term for a dealer is a repair contribution with the label "sharevault dealer mask v1", the home as
// target, and zero as repair ID and incarnations.
//
// A term of a degraded read is a repair contribution with the label "sharevault read mask v1", the read ID as
// repair ID, and the absent home with incarnation 0 as target. Each helper but the combiner adds a pad:
//
//	pad = mask(seed, "sharevault read pad v1" ‖ read ID ‖ target slot ‖ combiner slot ‖ helper slot set ‖
//	      write ID ‖ own slot ‖ nonce (16) ‖ item length (4))
//
// The reader draws a 32-byte seed for each helper, and the helper a nonce for each term: a counter of 8
// bytes, and 8 random ones.
//
// # Test vectors
//
// In testdata/vectors.json, the refresh, repair and rebuild use the first split, and the pairwise key of
// helper indexes a < b is SHA-256 of the two bytes a, b.
