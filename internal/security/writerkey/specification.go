package writerkey

// # Key ring format 1
//
// A key ring file holds one PEM block of type "SHAREVAULT WRITER KEY V1" for each key, with the header
// Key-ID. Exactly one block has Active: true. The blocks are ordered from the oldest key to the newest, but a
// restored key with Age-Unknown: true may be older than those before it. The optional Ring-Created is the
// time at which the ring got its first key. The optional Ring-Cluster names the cluster for which it was
// created: in hexadecimal, the first 8 bytes of SHA-256("sharevault writer ring cluster v1" followed by the
// salt of the cluster map). Ring-First: true marks the ring that init created with its cluster, which
// therefore has no token table.
