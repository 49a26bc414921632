# An interrupted write blocks reads while two sites are down (open)

**Found** by a model tester. Two sites and a gateway died during 24 overwrites, and all 24 paths were refused until a third site came back.

**Cause.** The prepare travels with the stores, and a dead writer withdraws nothing. An accept quorum is 4 members in each of 2 groups. The two lost groups may therefore have accepted the write, and a reader there may have returned it, while the survivors hold only the promise. They cannot tell that from a write that never sent an accept, so the old value could be stale.

**Design, not built or model-checked.** With these quorums the refusal is needed. If readers returned a value only once 3 groups held it, any two groups would see its accept, and promises could be ignored. Reads would then be refused only if a survivor holds an unfinished accept, but that includes cases that a write-back to two groups answers today. Sending the prepare after the stores would only shorten the window, for one more round trip in each put.

**Test**, expected to fail: `register.TestInterruptedPutBlocksReadFromTwoSites`.
