# A collector whose clock was briefly ahead blocked later proofs for that offset

**Found by** a model tester at d8b6ecce, on real processes. [An earlier fix](wrong-clock-backdates-audit-gap.md) introduced it.

**Symptom.** A node's clock, and then the collector's, were a day ahead for 10 s. Each later gap had an `affected_until` a day ahead, so `audit --since` proved no later period.

**Cause.** The collector took its own jump for the correction of the node's clock, and saved its wrong time as the end of the undated period. No round lowered that end.

**Fix.** A round reopens a period whose end is over one margin after both the collector's clock and the ends of most nodes' logs. It closes again by the usual rule.

|Option|Assessment|
|-|-|
|Reopen by the collector's clock alone|A collector that steps back, and reads only equally slow nodes in one round, lowers a correct end. That permits a false proof|
|Never close by the collector's jump|That jump is also how a slow collector is corrected|

**Cost.** Findings from the period last until it closes again. By reading, a finding that is made while both clocks are fast can still get the fast time.

**Test.** `audit.TestBrieflyFastCollectorBlocksNoLaterProof`, and `TestSlowCollectorShortensNoUndatedPeriod` for the first option.
