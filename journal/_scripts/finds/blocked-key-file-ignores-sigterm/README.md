# blocked-key-file-ignores-sigterm

See [the journal](../../../bug-blocked-key-file-ignores-sigterm.md). `CONTROL=1` omits the trigger.
