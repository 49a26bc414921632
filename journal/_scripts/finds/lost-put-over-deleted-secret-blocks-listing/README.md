# A lost put over a deleted secret blocks listings

**Class:** does not heal. **Promises:** D6, D12. **Caused by** f7c88b0: 3ca00ba lists all paths.

**Trigger.** A put over a soft-deleted secret is accepted, and its writer dies. Sites 2 and 3 and the 4 share homes in site 1 return from earlier snapshots.

**Expected.** The intact paths are listed, and the deleted secret expires.

**Actual.** With all nodes up, `list` of the directory and of the root exits with 4 until a put or destroy of that path.

**Cause.** `internal/register/proposal_state.go:35` aborts each ballot, an expiry included, because `replacement.go:13` counts a soft-deleted value as a committed secret. A listing needs a read of that path.

`CONTROL=1` passes.
Seen in 2 runs. In one, `recover --write-id` returned the deleted secret from 16 shares about a minute after its retention of 30 s had ended.
