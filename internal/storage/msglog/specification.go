package msglog

// # Segment format 5
//
// A segment is the file CHAIN-INDEX.msglog, mode 0600. CHAIN is 16 bytes in hexadecimal: the start time in
// Unix nanoseconds and 8 random bytes. INDEX is decimal, from 00000000. Fixed-size integers are big endian,
// and varint is unsigned LEB128. internal/storage/msglog/testdata/ has samples. Earlier formats stay
// readable: format 4 has contributions and commits only with the tags 0x40 and 6, format 3 no removals,
// format 2 no announcements, key classes or sequence numbers, and format 1 no counts or abbreviated shares
// either. A higher version before a header that verifies as a known format is damage, so a later format must
// change the label that its header signs.
//
// The file is the magic SVMLOG\x00\x05, whose last byte is the version, and a sequence of frames:
//
//   - Size 4: Payload size.
//   - Size 8: Unix microseconds.
//   - Size 4: CRC-32C of the two fields above.
//   - The payload.
//   - Size 32: SHA-256 of the previous frame's hash (zeros for the first frame of a file) and the four fields
//     above.
//
// A position is the chain (16), a block count (varint) and the hash of the last block (32).
//
// The first frame is the header: a signature (64), the position at which the segment starts, its index
// (varint), Unix microseconds (varint), a byte that is 1 if the predecessor's position follows, and the DER
// certificate with a varint length. The Ed25519 signature covers "sharevault message log header v5" (v4 and
// v3 in those formats, and v1 in formats 1 and 2) and the rest of the header. Every other frame is a block of
// records, each of which starts with a tag:
//
//   - Message, tag 0x80 + flags: Type (1), peer (varint), size (varint), with flag 0x20 the count (varint),
//     and with flag 0x08 the epoch (2 varints). Flags: 0x01 sent, 0x02 reply, 0x04 failure, 0x10 the block's
//     previous epoch.
//   - Material, tag 0x40 + flags: Key class · 64 + stripe · 8 + slot (1), peer (varint), size (varint),
//     digest (16), a sequence number (varint) if the first byte also has 0x20, and without flag 0x20 the key
//     ID (16) and write ID (16). Flags: 0x07 purpose, 0x08 sent, 0x10 recovered, 0x20 the block's previous
//     write. A delta has the previous write ID (16) last. A term of a degraded read, and a contribution
//     before format 5, add a body: coefficient, list of masks (partner's index in the spec, identifier of 16
//     bytes), spec.
//   - Abbreviated share, tag 0x20 + stripe · 8 + slot: Peer (varint), the first 4 bytes of the key ID and of
//     the write ID.
//   - Promise, confirmation, install, tag 3, 4, 5: Body: epoch, member set, 10 incarnations, member, key
//     fingerprint (8).
//   - Repair commit before format 5, tag 6: Body: key ID (16), spec, member set, digest (16).
//   - Checkpoint, alone in its block, tag 7: Body: the position before the block, seal (0 none, 1 rotated, 2
//     closed), signature (64) of "sharevault message log checkpoint v1", the position and the seal.
//   - Replicated checkpoint, tag 8: Body: identity, checkpoint.
//   - Omission, tag 9: Body: count.
//   - Peer definition, tag 10: Body: index, identity (role, name, group, member, incarnation).
//   - Erasure, tag 11: Write ID (16).
//   - Send logged by a third node, tag 12: The sender as a peer (varint), and its material record or
//     contribution.
//   - Announced life, tag 13: Body: identity, chain (16).
//   - Announced epoch, tag 14: Body: group, epoch.
//   - Removal, tag 15: None.
//   - Contribution, tag 16: Flags (1), short spec, stripe · 8 + slot (1), peer (varint), coefficient (2), bit
//     set of the partners' indexes (1), mask sum (8), digest (8). Then with 0x20 the size (varint), with 0x40
//     the digest of the spec (4), and with 0x80 a write ID (16) other than the spec's. Flags: 0x01 sent, 0x02
//     rebuild.
//   - Repair commit, tag 17: Flags (1), short spec, member set (varint), digest (16).
//
//   - A short spec has, with 0x04, a body of the epoch (0 for a rebuild) and the repair or rebuild ID (16);
//     with 0x08 the write ID (16); and with 0x10 the count of its holders, and for the target and each helper
//     10 · group + member and 32 · incarnation + 8 · stripe + slot, as varints. A repair has group 0, and
//     stripe 0 for its helpers. Each absent field is that of the block's previous record with tag 16 or 17.
//   - Key classes are 0 none, 1 below sys/ and 2 other.
//   - A body has a varint length, and its integers and list lengths are varints. Specs have the encoding of
//     the mask transcript.
//   - Purposes are 0 store, 1 return, 2 repair, 3 rebuild, 4 read, 5 refresh and 6 term of a degraded read.
//     The body of the last has the pad identifier (16) and the role before the spec. With the role of a node,
//     it is a term for the dealer of a refresh. A delta with a zero previous write ID is a new item under pads.
//   - An even peer is 2 · (10 · group + member), a node of unknown incarnation. An odd one is 2 · index + 1
//     in the segment's peer definitions.
//   - A digest is the first 16 bytes of the item digest of the payload under the record's write ID, stripe
//     and slot.
//   - The identifier of a mask or pad is the first block of its keystream. Logs of earlier releases have a
//     hash of its key instead.
