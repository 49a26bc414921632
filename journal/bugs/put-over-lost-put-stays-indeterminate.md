# Puts over a lost put stayed indeterminate

**Found by** a model tester, at 9494dd22.

**Symptom.** With all nodes up, 52 and 58 of 240 plain puts failed on paths whose unfinished put had lost its items.

**Cause.** The ballot aborted at the lost write. Its author traced the same symptom in imports to a lost check-and-set that superseded the delegated put.

**Fix.** [A ballot commits what it adopts](../lost-writes.md). The script then passed 2 of 2.

**Test.** `register.TestCommandThatALostCheckAndSetSupersedesIsAnswered`.
