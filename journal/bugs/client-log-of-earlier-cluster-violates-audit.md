# A leftover log of another cluster violated the audit

**Found by** a model tester, at 9494dd22.

**Symptom.** A client's certificate was issued again for a new cluster, and it shipped a segment of the old one. `log_integrity` was violated for good.

**Cause.** The sender and the collector compared only the role and name of a segment's writer.

**Fix.** The collector refuses a segment unless one of its present or retired authorities has certified the writer, and the sender then skips and keeps it. The sender cannot judge, because it lacks the retired authorities. Clusters that share an authority still must not share a log directory.

**Test.** `collector.TestSegmentOfAnotherClusterStaysWithItsSender`.
