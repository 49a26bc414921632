# A lost put over a deleted secret blocks listings

**Fixed. Found by** a model tester who examined [f7c88b0](put-without-items-replaces-acknowledged-version.md). Two sites accept a put over a soft-deleted secret, and its writer dies. The other two sites, and the 4 share homes in one of the first, return from earlier snapshots. With all nodes up, `list` of the directory and of the root then refuses. The deleted secret does not expire: `recover --write-id` returned it a minute after its retention.

**Cause.** Since f7c88b0, no ballot commits a write without 8 shares over a secret, and a soft-deleted one counts. An expiry is such a ballot. The creation of the path therefore stays unfinished, for which a listing needs a read, and that refuses.

**Designs.**

|Option|Assessment|
|-|-|
|Omit the put|A read may have returned it, so "not found" would be stale|
|Protect no soft-deleted secret, as before f7c88b0|An unacknowledged put without items would end a secret within its retention. That loss is worse than the refusal|
|Protect it only until the voters' clocks pass its retention|It would end the refusal only after 7 days by default. A promise would have to carry the retention of its committed value. Holders keep a previous item while the new stripe is undecodable, so by reading the shares would remain|
|List the path if its refused read names an unfinished put|A listing may reflect an indeterminate write. But the refusal also names a put that a ballot can still omit, so the page could show a write that is then reported to have no effect. The read also ends only at the listing's timeout, and nothing would expire|

All were assessed by reading, and none was built.

**Remedy.** A put or a destroy of the path that the error of `list` names. In one run of each on a cluster, `list` and `status` then succeeded. Until then, `undelete` ends indeterminate.

**Test.** `register.TestLostPutOverADeletedSecretBlocksReadsAndExpiry` is expected to fail, and also checks the destroy. The script is `_scripts/finds/lost-put-over-deleted-secret-blocks-listing`.

**Final fix.** [A ballot commits the write, and keeps its predecessor](../lost-writes.md). That replaces the rules and remedies above. The tests are `register.TestLostPutOverADeletedSecretBlocksNeitherReadsNorExpiry` and `integration.TestLostPutsBlockNoOperation`.
