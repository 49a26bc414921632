# The status page kept an old poll

**Found by** a run of CI at 727fdde. In `TestMonitorReportsARackLoss`, the page showed "Healthy" and one poll's time for 2 minutes after a rack was killed, without the notice of outdated figures. The monitor's endpoints were right in the steps that followed.

**The cause is not established.** Either the monitor's polls or the page's script stalled. A short reading found no wait without a timeout in either.

**Fixed part.** The monitor served its last poll at any age. It now has no data once that poll is a minute old, so a recurrence will show which side stalls. `monitor.TestStalledPollsAreNotHealthy` fails without that.

**Cost.** A monitor that was paused for a minute answers 503 until its next poll.
