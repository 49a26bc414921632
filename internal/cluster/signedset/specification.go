package signedset

// # Batch format 5
//
// Numbers are LEB128 varints, byte strings and lists have a length prefix, and times are Unix milliseconds, 0
// for none. A batch holds the format version (5; 4 lacks kind 9, and 3 has only kinds 0 to 4 and index 0), a
// list of certificates, and a list of entries: kind plus 128 times the horizon index, subject (32 bytes),
// version, expiry, payload (at most 80 KiB), Ed25519 signature (64 bytes) and certificate index. The
// signature covers "sharevault signed set entry v3", a zero byte, the SHA-256 of the map's salt, and the
// first five fields. A node stores each entry as a batch in table 4 of its encrypted store.
//
//   - Kind 0, voters. Subject: Map version. Version: 0 proposed, 1 complete. Payload: Groups and weights.
//   - Kind 1, horizon. Subject: Horizon index. Version: A time. Every copy drops the entries of that index
//     that expire by then, and never takes them again. Payload: None.
//   - Kind 2, writer key. Subject: None. Version: Rises with each new key; 0 is copied from an earlier
//     release. Payload: Time and key ID.
//   - Kind 3, migration. Subject: None. Version: 0 copied, 1 converted, 2 discarded. Payload: At version 0,
//     the table of an earlier release.
//   - Kind 4, token. Subject: SHA-256 of the token. Version: 2, or 1 without limits; 2⁶⁴ − 1 for its
//     revocation, which nothing replaces. Payload: Digest, name, rights, times and limits.
//   - Kind 5, role. Subject: Hash of its name. Version: The sites' time of the change in milliseconds,
//     and above the previous one. So a change also outranks an interrupted one that its read has missed.
//     Payload: Its settings.
//   - Kind 6, secret ID. Subject: SHA-256 of the secret ID. Version: 1. Payload: Role and times.
//   - Kind 7, renewals. Subject: Random. Version: Rises as its gateway adds to it. Payload: New expiries of
//     up to 128 login tokens.
//   - Kind 8, revocation. Subject: Target (20 bytes), expiry (8) and horizon index (4). Version: 2⁶⁴ − 1.
//     Payload: None. The target is a token, secret ID, role, generation, or the intent to revoke a
//     generation.
//   - Kind 9, policy. Subject: First byte: 0 for max_versions, 1 for cas_required, 2 for the retention in
//     microseconds. Version: As for a role. Payload: The value; 0 is the default.
//     The second byte of the subject is 1. An entry with 0, of an earlier release, applies only without that.
//
// # Token table of earlier releases
//
// The table holds the format version (1, or 2 if compressed with DEFLATE), the operator's certificate, an
// Ed25519 signature and the tokens. The signature covers "sharevault token table v1", a zero byte, the
// secret's version (8 bytes, big endian) and the uncompressed tokens.
