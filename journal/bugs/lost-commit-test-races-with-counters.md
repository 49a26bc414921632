# The test of lost commits failed once, because the rollback was proved

**Found by** the full checks on a loaded machine. 40 repetitions passed.

**Symptom.** `TestLostCommitsRestoreTheAcknowledgedVersion` waited for three restored sites, which waited for `force-recovery`.

**Cause.** The product was right. In the 3 s before their rollback, those sites can learn the commits from the fourth, and announce a rollback counter. With one more second they did so in 8 of 8 runs.

**Fix.** The set-up gives its consent if `status` asks for it, and only in the variant with commits. All assertions are unchanged, and held in those 8 runs.
