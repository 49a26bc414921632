# A foreign or outdated writer key ring replaced secrets by unreadable values

**Found by** a model developer, by reading the [fix for outdated rings](bug-overwrite-with-old-ring-breaks-equal-secrets.md). `import --overwrite` with the newer ring of another cluster took every secret for lost. A put with any wrong ring also succeeded, and no other reader could verify its value.

**Cause.** Nothing tied a ring to a cluster, and a writer trusted its own file.

**Fix.**

- `init` records the cluster in the ring. So does `keys writer create`, if its file is the configuration's `writer_key_file`, which is how an operator declares a loss. Only such a ring treats an unknown key of an older value as lost.
- The token table is the cluster's reference: every client may read it, gateways must verify it, and each rotation rewrites it before a key is removed. A client reads it before its first put or rewrite, and again after 5 s. It refuses if its ring lacks the table's key, or has an older active key. Without a table, it refuses the ring of another cluster.

**Rejected.** Key IDs in the cluster map would make a rotation depend on the map service. A record of its own needs a step in every existing cluster, and a second exception in the audit.

**Remainder.** If the table is absent or does not answer in 1 s, and the client has not read it before, only the ring's own record is checked: a put with an outdated ring, or a foreign one without that record, then passes. Refusing instead would make every put depend on one path, and block the restore of a cluster that has lost the table. A key that is activated before it is distributed is unknown to the readers until they have the file.

**Cost.** One read before the first put of a process, so for each `sharevault put`, and one every 5 s; a gateway has these reads already. Up to 1 s more for that put while the table is unreadable. Not measured. After `keys writer remove --force` of the table's key, puts are refused until `add --from` or `destroy sys/tokens`.

**Tests.** `TestForeignOrOutdatedRingWritesNothing`, `TestOnlyARecreatedRingTreatsAnUnknownKeyAsLost`. Expected to fail, for the remainder: `TestUnboundRingWritesWithoutATokenTable`.
