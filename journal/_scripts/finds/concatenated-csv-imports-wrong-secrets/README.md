# concatenated-csv-imports-wrong-secrets

See [the journal](../../../bug-concatenated-csv-imports-wrong-secrets.md). `CONTROL=1` omits the trigger.
