# A write's saturation state had a data race

**Found by** the race detector, in `integration.TestRackLossUnderLoad`, before any release.

**Cause.** Each step of a write updates whether its calls wait. A late reply of the previous step read that state without the mutex. It affects only an estimate of the queueing delay.

**Fix.** The state is atomic. The same test shows it.
