# A source group that is down during a move keeps the shares of purged secrets

**Class:** security, does not heal (model-labelled). **Promises:** D4, D9; docs/reference/threat-model.md#erasure: "A node that is down or cut off does both after it returns".

**Trigger:** interrupt `rebalance` in its last batch, and kill a source group. Overwrite its unmoved secrets, run `rebalance` (exit 0), restart the group, and purge every secret. No disk is restored. All unmoved secrets must be overwritten, so this needs small or hot key ranges.

**Expected:** no item remains, as with `CONTROL=1` (no kill) after 6 s.

**Actual:** the group keeps whole stripes of overwritten and purged secrets: 175 and 196 items after 60 s. `status` is healthy.

**Cause (read):** that of `restored-group-keeps-purged-shares`. `runPass` (`internal/rebalance/secrets.go`) needs no answer from the source, and the next map forgets the move. `listPartners` (`internal/catchup/partners.go:15`) then omits the range, and the old record makes `ClassifyItem` (`internal/register/state.go:182`) return `ItemCurrent`. No ballot is requested for a holder that is no longer a primary group.

**Repeated:** 2 of 2 at e9d7b60. Exit code 2 if `sys/tokens` has yet to leave the group.

**Elsewhere (not run):** a partitioned source group.
