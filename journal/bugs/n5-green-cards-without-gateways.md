# The cards for reads and writes stay green without a gateway

**Found by** a model tester, in a browser. With every gateway dead they showed 100%. With every gateway paused, the state was only "Unknown".

**Cause.** The cards used the nodes' fractions and the gateways' failure counts, which a dead gateway does not report. A timeout alone may be the observer's fault.

**Fix.** The cards say "Failing" or "Unknown" with the headline. Timeouts count as an outage once the nodes confirm it: they answer, and none has a worker.

**Test.** `monitor.TestPageShowsEachStateInABrowser`, with the scenarios "gateways refuse", "paused gateways" and "gateways time out".
