# After a year, bundles held expired certificates

**Found by** a model tester, at 9494dd22.

**Symptom.** A host with a map server was reinstalled from its bundle. Every command succeeded, and the server exited with "certificate has expired".

**Cause.** Servers renew only the file on their host, and `init` tested only that its own copy existed.

**Fix.** `init` renews the copies of servers other than nodes in the last tenth of their lifetime, or names them if the authority's key is absent. Nodes are left out, because a replacement issues a new certificate and all 600 bundles would change each year.

**Test.** `provision.TestBundlesOfAnOldClusterGetValidCertificates`.
