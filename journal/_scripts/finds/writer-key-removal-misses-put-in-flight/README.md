# writer-key-removal-misses-put-in-flight

See [the journal](../../../bug-writer-key-removal-misses-put-in-flight.md). `CONTROL=1` omits the trigger.
