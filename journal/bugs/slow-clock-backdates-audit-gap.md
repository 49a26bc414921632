# Slow clocks of most of a group can backdate an audit finding

**Found by** a model, by reading, during [the fix for fast clocks](wrong-clock-backdates-audit-gap.md). A unit test then showed it.

**Symptom.** One member's clock was 3 margins slow when two others lost their disks. `affected_until` preceded the loss by that error, so `audit --since` accepted a period that contains the gap.

**Cause.** An epoch has the earliest time that a member has logged, and that time also ended the findings and losses of the previous epoch.

**Fixed for a minority.** The state keeps each member's time. Their median ends the previous epoch (`getPredecessorEnd`). A first version used it only beyond one margin, and failed on real processes with one node 90 s slow: its times were only 45 s early, apparently because a segment's header bounds them. The latest time would let one liar delay that end. The cost is 10 integers for each saved epoch, which an earlier state decodes as zero. `audit.TestMinorityOfSlowClocksDoesNotBackdateAFinding` shows it.

**Open.** The median does not help if most members are slow, as with a site's wrong time server: `audit.TestSlowClocksOfAGroupBackdateAFinding` is expected to fail. By reading, the same holds if only slow members' logs have arrived when a loss is recorded, and for times that come from one log, such as the start of a replacement.

|Option, on paper|Assessment|
|-|-|
|The collector's time at the reading|Each outage or backlog of a collector would extend findings, and join separate losses|
|Treat a step back as an undated period|It misses a clock that drifts or starts slow, and a step of a year extends all findings of that year|
|Date an epoch by its announcements in other sites|The most promising, but the state keeps them for only two margins. There was no time to try it|
