# The undelivered map of a revoked operator blocks `rebalance`

**Class.** Does not heal; misleading error. Promise O12 ("resumes from any operator's directory"), and map-service.md: "`sharevault rebalance` completes the publication". Model-labelled.

**Trigger.** An operator's publication fails after the service has stored the version. That operator is revoked.

**Expected.** Another operator's `rebalance` signs a successor, or names the revocation.

**Actual.** With all 40 nodes running, it fails after 30 s: "too few nodes have it ... start the nodes, and run `sharevault rebalance`". A `map set-address` with an unchanged address ends this, and signs the revoked operator's content without a warning.

**Cause.** `rebalance/run.go:171` signs again only for an untrusted authority. The session checks no revocation of the signer (`session.go:114`; its exchanger has no `IsRevoked`). The nodes refuse the map, and `mapsync/publication.go:36` discards their reason.

**Repeats.** See the tester's report.

**Elsewhere.** By reading, `saveLoadedMap`, which b2d49e9 added, and a `rebalance` that is killed between its compare-and-set and the delivery.
