# A site that shared the collector's slow clock let `audit --since` prove a period with a gap

**Found by** a model tester at d8b6ecce, on real processes. [An earlier fix](wrong-clock-backdates-audit-gap.md) left it.

**Symptom.** The collector and its site were 90 s slow. Two members of another site lost their disks after the time T, and the other sites were then cut off. After the correction, `audit --since T` exited with 0.

**Cause.** A round that read only the slow site's blocks took that for the correction, and closed the undated period at the slow time.

**Fix.** The state marks each chain whose last block was undated. The period stays open while a node in service has such a log that is not lost. Refusing only an end before the period's start would not suffice: the slow clock passes that start after 90 s.

**Cost.** One flag for each chain, which an earlier state decodes as false. Findings of the period last until those logs continue, or their nodes are excluded or declared lost.

**Test.** `audit.TestSilenceOfUndatedLogsEndsNoUndatedPeriod`, which also requires the later proof beside two dead members.
