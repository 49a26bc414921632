# A wrong clock backdated a gap, so `audit --since` proved a period that contains it

**Found by** a model tester at 06ac0273, on real processes. [An earlier fix](wrong-clocks-mislead-audit.md) introduced it.

**Symptom.** The collector's clock was 90 s slow, or one site's 90 s fast. Two members lost their disks 3 s after the time T. After the correction of the clocks, `audit --since T` exited with 0 and `PROVED`. Under the same clocks, simultaneous losses in two sites gave `secrecy` as `reconstructed`, not `gap`.

**Cause.** A record with a time in the auditor's future gets the last possible time of its log. That is a lower bound, but it also dated the end of findings. An epoch has the earliest time of its members, so one fast node sufficed.

**Fix.** The state keeps the periods in which nodes have logged such records (`undated.go`). Each ends with the first round that reads only possible times. A finding that ends in one concerns all of it. The rule applies where the report is made, so it covers every kind of finding, and to the ends of losses and epochs where overlaps are decided.

|Option|Assessment|
|-|-|
|The record's own time as the upper bound|A clock that is a year ahead would prevent any proof for a year|
|The collector's time at the reading|It is too early if that clock is the slow one|
|The next possible time of the same log|A lost log has none|

**Cost.** A proof can start only after the correction of the clock, and separate losses in that period can count as simultaneous. The state has one more field, which an earlier state decodes as empty.

**Limit.** The listed ends of lost logs can still be too early. [Slow clocks](slow-clock-backdates-audit-gap.md) can still backdate a finding. This fix caused [a regression](brief-fast-collector-blocks-later-proofs.md).

**Test.** `audit.TestFastClocksDoNotBackdateAFinding`, which also requires the later proof, and `TestFastClocksHideNoOverlapOfLossesInTwoSites`. The script passes with both triggers.
