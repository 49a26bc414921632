# One put with a fast clock made other clients' puts indeterminate

**Found by** a model tester, at 9494dd22.

**Symptom.** Each put of a client that was 2 minutes ahead left about 5 puts of correct gateways indeterminate, within 0.21 s.

**Cause.** The time by which decisions age was clamped to 60 s around the command's birth. That put found every result old, kept 4, and fenced the commands in flight.

**Fix.** A birth no longer raises that time above the voters'. It still bounds it, in case the voters are fast.

**Test.** `register.TestFastClientEvictsNoRecentDecision`.

**Cost.** If the voters are over 60 s behind a client, its results are kept for the whole difference, instead of for about a minute.
