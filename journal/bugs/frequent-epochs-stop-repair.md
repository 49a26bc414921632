# Frequent epochs nearly stop repair (open)

**Found by** a model tester, on real processes.

**Symptom.** With 40,000 secrets, one dead member and a restart of another every 3 s, repair falls below 30 shares a second. It resumes when the restarts end.

**Cause.** Each epoch starts a new scan, whose comparison and survey are charged to the repair budget before any step, and the debt outlasts the epoch. It showed in 3 of 3 runs. The proposed fix reserves part of the budget for orders, and keeps the survey across epochs.

**State.** Not fixed. The expected-to-fail test is `repair.TestScansOfFrequentEpochsUseUpTheRepairBudget` (with a scaled budget).
