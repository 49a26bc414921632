# Renewal of HTTPS certificates

Servers renew their cluster certificates by a collector's countersignature, but HTTPS certificates still expired after 2 years, all on one day. An ordinary TLS client accepts only a chain to the root, whose key is offline and whose path length is 0.

|Option|Why not|
|-|-|
|An intermediate authority on the collectors|Existing roots forbid it, and one stolen collector could impersonate a gateway and receive plaintext|
|One certificate for 20 years|Apple's verifier refuses over 825 days. The disk of a retired gateway would stay a valid identity, and HTTPS clients check no revocation|
|Postdated certificates in the gateway's own bundle|The same exposure|
|**Postdated certificates on the collectors**|Chosen|

`init` signs a successor for every 8 months of the authority's life, about 27 for each server. A collector holds no HTTPS key, and a gateway no future certificate. A collector releases one only to the server that it names, while that server's cluster key is valid and not revoked. A revoked or retired gateway thus loses its HTTPS identity within 2 years, as before.

The cost: a thief of both a gateway's and a collector's disk has that identity until the authority is rotated. An added gateway also changes the collectors' bundles.

A model tester's review found no way for a revoked or another server to obtain a successor from a collector. A successor is public once its server presents it, though, and `init` keeps the HTTPS key when it issues a gateway's cluster key again. A thief of the old disk would thus copy each successor from a handshake. The manual now says to replace both keys.
