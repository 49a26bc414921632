# A stalled put erases later versions under an outdated version limit

**Class:** lost data. **Promises:** V11, V1, V3.

**Trigger:** the mount has `max_versions` 1, as after an upgrade. A gateway or a `put --timeout 60s` is paused during a put. The operator raises the limit to 10 and waits 5.5 s. Another gateway writes two versions of the path. The paused process resumes.

**Expected:** "A change of the mount reaches all writers within 5 s", so both acknowledged versions stay readable.

**Actual:** the stalled put succeeds with limit 1, and irreversibly erases both. They answer 404.

**Cause:** `client/client.go:185` copies the policy into the command once. Retries, delegates and `SettleWrite` keep it. `checkSealedKey` rereads the signed set after the stores, but compares only the writer key. `applyPut` (`internal/core/register/history.go`) evicts by the command's limit, also versions that were retained under a later policy.

**Repeats:** 3 of 3 (4, 62 and 34 versions), through the gateway and the CLI. With gateway puts alone, 2 of 3. `CONTROL=1`, with the same pauses and limit 10 throughout, passes.

**Elsewhere, by reading:** the mount's `cas_required` and retention travel in the same field; so does the limit against which `UpdateSettings` checks a lowering. A second check in the client leaves the pause after that check.
