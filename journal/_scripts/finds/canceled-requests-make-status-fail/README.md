# Canceled requests make `status` report that writes fail

**Class:** false verdict. **Promises:** O19, O21.

**Trigger:** no fault. Beside 100 ordinary puts, 10 callers close their connection right after sending a put, as after a cancellation or a short deadline.

**Expected:** `status` exits with 0, because every awaited put succeeded.

**Actual:** it exits with 1 and says "Writes failing. Writes fail for 9% of the requests at the gateways", and blames the gateway's load and routes. Three such requests above 1% suffice, from any token.

**Cause:** the gateway rightly drops an abandoned change, and classes it as `unavailable` (`errStartTimeout`, `internal/gateway/handler.go`). `measureRequest` (`internal/server/metrics/gateway.go`) counts that class as a failure of the service, whether or not the caller had left. A caller that leaves after a long wait does show a failure, so the request's duration matters.

**Repeats:** 3 of 3. `CONTROL=1`, in which those callers await their answers, passes.

**Elsewhere, by reading:** canceled reads, `errBodyTimeout` of a stalled upload, and the alerts on `sharevault_gateway_requests_total`.
