# Frequent epochs nearly stopped repair

**Found by** a model tester, on real processes.

**Symptom.** With 40,000 secrets, one dead member and a restart of another every 3 s, repair fell below 30 shares a second, and under 2% of the retained versions were repaired in 90 s. It resumed when the restarts ended.

**Cause.** Each epoch starts a new scan, whose comparison and survey were reserved from the repair budget at once, before any step. The debt outlasted the epoch, and grew with each. A scan also reaches its retained versions only after its last key, and the next scan dropped that list.

**Fix.** That debt is reserved in parts of one step, so steps keep about half of the budget. An owner that owes over 2 s of its budget takes no survey, and it forgets a debt beyond 10 s. A new scan gives one step in four to the retained versions that its unfinished predecessor had found.

**Cost.** While epochs change, comparisons can exceed the budget, as they did before. After an interrupted scan, latest versions get three quarters of the steps, not all.

**Rerun.** In one run of the tester's script on a shared machine, the 15,920 shares of latest versions were repaired within 55 s, and 8,428 of the retained ones within 70 s, while the restarts continued.

**Tests.** `repair.TestScansOfFrequentEpochsLeaveBudgetForRepair`, which expected the failure before, and `repair.TestRetainedWritesAreRepairedAlthoughNoScanFinishes`.
