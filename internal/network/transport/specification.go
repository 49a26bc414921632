package transport

// # Frame format
//
//   - Offset 0, size 4: Body size, big endian, at most 8 MiB.
//   - Offset 4, size 4: Call identifier, big endian.
//   - Offset 8, size 1: Kind: 1 request, 2 notification, 3 ping from the dialer; 4 reply, 5 failure, 6 pong,
//     7 progress, 9 revoked from the server; 8 certificate from either.
//   - Offset 9, size 1: Message type; a reply repeats its request's.
//   - Offset 10, size 1: Priority: 0 control, 1 client, 2 background.
//   - Offset 11, size 1: In a request, the milliseconds for which the node may delay its sync; otherwise 0.
//   - Offset 12, size variable: Body; empty for ping, pong, progress and revoked.
//
// An invalid header closes the connection before the body is read. A server sends a progress frame after 64
// KiB of input without a reply, so a slow upload is not mistaken for silence.
//
// A server answers the handshake of a revoked certificate, other than a node's, with a revoked frame, and closes
// the connection.
//
// A certificate frame renews its sender's certificate. Its body, of at most 32 KiB, is an Ed25519 signature
// under the new key and then the certificate in DER form. The signature covers the label "EXPORTER-sharevault
// certificate renewal v1" and 32 bytes of the TLS exporter with that label and the context dialer or server.
// An invalid frame, or one that changes anything in the identity but the rights, closes the connection.
