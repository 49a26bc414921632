# Refreshes that awaited a rebuild loaded the damaged group

**Found by** a model, in one saturated rehearsal of the full-size run.

**Symptom.** After 5 members of a group were replaced, each gateway failed about 3,000 refreshes a minute, and 15 succeeded. The failing requests took 23% of that group's CPU time.

**Cause.** A stripe that has lost 4 items has 4 retired holders, so its write has the highest priority, does not yield to repair, and gets the full rate. It cannot be refreshed before its rebuild. Each write has its own backoff, which starts at 4 s on each of two listers.

**Fix.** After 16 such failures in one group, a worker takes none of that group's writes with over 3 retired holders for the rest of 30 s. In a test with 2,980 lost writes, 2 minutes had 2,460 failures, not 28,979. At full size the calculated rate is 320 a second, not 6,900.

**Options.** A backoff for each lister would hide its other writes. A pause for any missing item would delay the urgent writes after an ordinary second death until the whole repair has ended.

**Cost.** An urgent write of that group that could be refreshed shares those attempts until the rebuild ends. The others resume up to 30 s after it.

**Test.** `retirement.TestWritesThatAwaitARebuildAreAttemptedRarely`.
