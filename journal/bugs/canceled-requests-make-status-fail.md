# Canceled requests make `status` report that writes fail

**Found by** a model tester. Ten callers that disconnected right after sending a put, beside 100 ordinary puts, made `status` exit with 1.

**Cause.** The gateway drops such a request as `unavailable`, and the metrics counted that class as a failure of the service. A stalled upload had the same effect.

**Fix.** The outcome is `abandoned` if the upload timed out, or if the caller left and the request ended within 1 s. A longer wait still counts, because callers with deadlines leave a stalled service.

**Test.** `metrics.TestOnlyRequestsThatCallersAwaitCountAsFailures`.

**Cost.** One allocation for each request with a body. If all callers have deadlines under 1 s, a stall can show only in the count of `abandoned`.
