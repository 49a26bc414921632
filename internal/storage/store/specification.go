package store

// # Store format 1
//
// The values have their own version, the record format. Format 2 adds a 72-byte signature to each proposal,
// the signers' certificates, and soft deletion. Format 3 adds the last version that a check-and-set wrote,
// and signer IDs from a hash of the certificate. Format 4 adds the signed origin of an accepted value that
// its proposer had no right to create. Format 5 marks an accepted proposal that is a copy from a single other
// group, keeps the proposal that it displaced, and bounds the ballots of further unfinished votes. A further
// flag tells its accepted values from those of earlier formats. Format 6 adds the unconfirmed proposal for
// which a node abstains. Format 7 adds compact items, and a layout of items with digests of 16 bytes. Format
// 8 adds retained versions, the settings of a path and custom metadata. A record of an earlier format is also
// one of format 8, so nothing is rewritten. A node marks its directory at the first start, after which a
// release that knows only an earlier format refuses it.
//
// The empty file segment-vN-records.mark names the record format. It makes a release of format 1 or 2 refuse
// the directory before it changes any file.
//
// Integers are little-endian. The store ignores all files but these:
//
//	segment-v1-NUMBER-SALT-CHECK.log
//	segment-v1-NUMBER-SALT-CHECK.summary
//
// NUMBER (8 hex digits, above 0, with gaps) orders the segments. SALT is 16 random bytes in hex. HKDF-SHA-256
// of the node key, with that salt and the info string "sharevault store v1 segment NUMBER", yields 72 bytes:
// the record key (32), the summary key (32) and CHECK (8). TestFormatVector holds a test vector.
//
// # Log
//
// A log is a sequence of records, followed by preallocated zeros while it is active. A record is a header
// and, unless it is a tombstone, a value. Each is a separate AES-256-GCM ciphertext with a 16-byte tag, under
// the record key. Its nonce is its own file offset as a 12-byte integer. A process never appends to a segment
// that it did not create, so no nonce repeats after a torn write or a rollback.
//
//   - Header bytes 0: Bits 0–2: table. Bit 3: tombstone. Bit 4: first record of a commit. Bit 5: corrupt
//     value.
//   - Header bytes 1–16: ID.
//   - Header bytes 17–20: Value size; for a tombstone, the number of the segment in which the delete
//     happened.
//
//   - Bit 4 proves that all earlier bytes were durable. A scan treats damage before such a record as bit rot,
//     and resumes at the next offset with an authentic header. Damage after the last such record is a torn
//     tail, which Open truncates.
//   - A tombstone with segment number 0 is a commit marker and deletes nothing. The store appends one when it
//     becomes idle.
//   - Bit 5 marks an empty value with a zero tag. Compaction writes it for a corrupt record, so that its ID
//     is still reported.
//   - A value with 16 consecutive bytes e5 is erased. A scan counts it neither as damage nor as a torn write.
//
// # Summary
//
// A summary is a random 12-byte nonce and one AES-256-GCM ciphertext under the summary key. Its plaintext has
// 25 bytes per record: the header and a 4-byte offset. It is written after its log is complete and durable.
//
// File sizes and write times are visible to a reader of the disk; IDs, tables and values are not.
