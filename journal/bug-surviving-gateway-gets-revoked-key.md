# A surviving gateway received a revoked key

**Found** by a model tester. After the first of two gateways was deleted from the inventory and revoked, the second one's bundle held the revoked key.

**Cause.** A gateway's name was its index in the list, and a name with a certificate kept its key.

**Fix.** `server-names.json` (format 1) binds the name of each gateway and monitor to its host. Any other entry gets a name without key files, also when a deleted host returns. For a directory without the file, `init` infers it from the bundles, or from the HTTPS certificates. `init` prints the certificate to revoke.

**Rejected.** Inferring the names at every run needs no file, but cannot distinguish a deleted and revoked gateway from one whose bundle was deleted.

**Cost.** A gateway or monitor on another host has a new name, key and default configuration. Map servers and collectors still keep their site's name and key on another host; those keys cannot be revoked. That is open, and only a rotation of the authority ends the former host's identity: `provision.TestMapServerAndCollectorKeepTheirKeysOnAnotherHost` is expected to fail.

**Test.** `provision.TestGatewayNeverReceivesTheKeyOfAnother`, `TestGatewayKeepsItsKeyOnItsHost` and `TestMonitorOnAnotherHostGetsANewName`.
