# A restored site keeps a destroyed item until it has the stripe of a later put

**Class:** security. **Promises:** V6, V10.

**Trigger:** snapshots of two sites, a purge, a new put of that path, and a return of both sites to the snapshots.

**Expected:** once they have caught up, they erase the purged version, which waits for no successor.

**Actual:** they keep all its items, 8 shares, until an operator's `rebuild`. `CONTROL=1` omits the put, and passes.

**Cause:** `State.AllSuccessors` in `internal/core/register/history.go` yields the latest write for any version without an entry in the state.

**Elsewhere:** a version that is evicted and then destroyed by its number. By reading, also a destroyed version whose entry later puts evict.
