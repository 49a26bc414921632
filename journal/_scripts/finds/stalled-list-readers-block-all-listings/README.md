# Sixteen stalled readers block every listing of a gateway

**Class:** availability. **Promises:** C20, H8, A13, O21.

**Trigger:** one token with `read:large` and `--rate-limit 5` requests a listing of 5 MB 16 times, and does not read the bodies, as a paused or cut-off caller would not.

**Expected:** another token still lists a directory of one path.

**Actual:** 30 of 30 listings in 30 s answer 503, while `/readyz` answers 200. By reading, that lasts until the write timeout of 90 s.

**Cause:** `serveList` (`internal/gateway/list.go:50`) holds one of 16 slots until its response is written, and no token has a share of them.

**Repeats:** 3 of 3. `CONTROL=1`, which reads the bodies, passes.

**Elsewhere, by reading:** `runOperation` holds its `inFlightCount` across the response too, so stalled downloads over HTTP/2 would outlive a fix of `stalled-uploads-block-all-tokens` that only concerns bodies of requests.
