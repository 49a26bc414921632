# A degraded read refused although 8 shares were computable

**Found by** a model tester. With two sites down and 3 members of a third awaiting repair, 13 to 16 of 800 secrets were refused at every attempt.

**Cause.** A reader takes one share from a node, so each lost share needs its own combiner. The first lost slot took the highest piece. With slots {1, 2, 5} or {1, 3, 4} lost, that was the only combiner of the second.

**Fix.** A slot takes only a combiner that leaves one for the most later slots with unusable homes.

**Cost.** A search over at most 3 slots and 3 pieces for each degraded option.

**Open.** A started degraded read keeps its combiner, also after a failure, because that node may have sent a share. A loss that the reader learns of only afterwards can therefore still lack one. A search in virtual time, over all decodable losses of up to 3 slots and each subset that the reader knows at its start, found 16 refused combinations, all with 3 lost slots. With homes that are silent but count as available, some losses of 2 slots were refused too. The cause of each was not traced. Where the other groups answer without items, the read also reports its version as unreadable. `degraded.TestFailedDegradedReadLeavesAComputableShareUnused` is expected to fail.

**Test.** `degraded.TestReadComputesEveryShareOfADecodableStripe`, which failed for exactly those two sets.
