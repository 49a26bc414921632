# A clock jump made servers adopt certificates of the future

**Found by** a model tester. The clocks of a site with a collector jumped past the renewal time for 45 s. After the correction, all peers refused that site's renewed certificates as not yet valid.

**Cause.** The collector dated a renewal by its clock, and the server checked it by the same wrong one. A running process reloaded its files only after a change.

**Fix.** Nodes report their time in the survey that a collector already makes. It issues a renewal, an HTTPS successor or a join only if a majority of all nodes is at most an hour behind it. A process whose certificate is outside its validity period chooses between the original and the renewal again.

**Test.** `integration.TestCollectorWithAFastClockIssuesNoCertificate`, `identity.TestReloadLeavesARenewalThatIsNotYetValid`.

**Cost.** A field in a reply, within `sharevault/5`. The renewal of a gateway, monitor, map server or collector now needs a majority of the nodes, as a node's did; it has months to succeed. If most nodes and a collector jump together after the original has expired, the servers still need `certificate renew`.
