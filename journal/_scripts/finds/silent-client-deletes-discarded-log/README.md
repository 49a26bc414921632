# A client deletes a segment whose end the collector has discarded

Found by a model tester, at aee5db28.

- **Class:** a log is lost although no disk was. **Promises:** S12, S14.
- **Trigger:** a gateway uploads a finished segment and is paused. The collector discards its end. The gateway continues 62 minutes later, by shifted clocks. Needs root for tmpfs.
- **Expected:** the gateway sends the segment again, and every claim is `proved`.
- **Actual:** it deletes the segment, and the audit keeps a gap in its log.
- **Cause:** `listReadSizes` (`internal/audit/consumption.go`) reports each pruned copy as wholly consumed.
- **Control:** `CONTROL=1` does not fill the disk.
