# A lost refresh blocks a readable secret

**Class:** does not heal. **Promises:** R17, O10. **Related commit:** f7c88b0; by reading, the secret was lost before it.

**Trigger.** A refresh is accepted, and its dealer dies. Sites 2 and 3 and the 4 share homes in site 1 return from earlier snapshots.

**Expected.** The cluster heals: the committed write has all its items and the same value, so omitting the refresh makes no read stale.

**Actual.** `get` succeeds. `status`, `rebuild`, `refresh` and `delete` fail. The documented remedy, `import --overwrite`, reports "unchanged" and exits with 0. `status` names no path. `DETAILS=1` also replaces a site and drains a group.

**Cause.** `internal/register/proposal_state.go:35` aborts for any write ID other than the committed one (`replacement.go:29`), including a refresh of the same version. The dealer selects the accepted write.

**Elsewhere.** By reading, `keys writer rewrite` and the gateways' renewal of spares.

**Repeats.** One run, in which `rebalance --drain-group` also stalled. There was no time for a second run, for 3ca00ba or to finish `CONTROL=1`.
