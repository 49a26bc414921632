# A large `shamir` secret is not refreshed while a site is down

**Class:** does not heal, security. **Promises:** R15, R16.

**Trigger:** 5 sites, `item_format = "shamir"`, secrets of 40 KB. One site is down, and 2 nodes of each other site are replaced.

**Expected:** no write stays due for a refresh.

**Actual:** at 1fb9a78a, 16 writes with up to 6 retired holders are due after 75 s. Gateways log "request of type 73 has 363048 bytes, and the role client may send 262144".

**Cause:** `Dealer.storeItems` (`internal/redundancy/refresh/dealer.go`) sends a new holder all 9 padded sums in one request.

**Repeats:** 1 of 1, with over 100 refused attempts. 6e39494b passes. Fixed by 5b6b0241.

**Elsewhere:** a helper's reply could hold 168 terms, which exceed 8 MiB above 49 KB (by count; the same commit fixes it).
