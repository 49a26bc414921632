# draining-gateway-reports-ready-metric

See [the journal](../../../bug-draining-gateway-reports-ready-metric.md). `CONTROL=1` omits the trigger.
