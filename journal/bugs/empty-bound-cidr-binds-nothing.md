# `--bound-cidr ""` left a token or role unbound

**Found by** a model tester, at 9494dd22.

**Symptom.** The command succeeded, and the token worked from every network.

**Cause.** A list flag drops an empty value.

**Fix.** The [check of all flags](empty-into-mirrors-over-whole-cluster.md) reads the arguments, and refuses it.

**Test.** `cli.TestEveryFlagRejectsAnEmptyValueUnlessItIsDeclared`.
