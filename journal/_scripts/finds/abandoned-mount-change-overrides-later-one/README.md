# An abandoned change of the mount overrides a later acknowledged one

**Class:** lost data (an acknowledged setting, and then versions). **Promises:** H6, V11, V1.

**Trigger:** a gateway is paused for about 0.2 s while it holds `POST secret/config {"max_versions": 1}` (8 requests, to widen the race). The callers disconnect. Another gateway then acknowledges `max_versions` 10, and a read confirms it. The first gateway resumes.

**Expected:** "A gateway drops a change whose caller disconnects before it is proposed." The limit stays 10.

**Actual:** the limit becomes 1 for good, and each put erases all earlier versions of its path. The mount has no check-and-set that could settle the request.

**Cause:** `UpdatePolicy` (`client/policy.go`) never runs the caller check that `runOperation` (`internal/gateway/handler.go`) puts in the context. It relies on net/http's late cancellation. `planEntry` reads the clock after the pause, so the old request gets the highest version.

**Repeats:** 3 of 3, after 2, 4 and 11 trials. `CONTROL=1`, which resumes the gateway before the later change, passes 300 trials.

**Elsewhere, by reading:** `cas_required` of the mount. The bound of 25 s behind a proxy is not checked either. `SetRole` reads its clock before its read, but then takes the version of a later entry plus 1.
