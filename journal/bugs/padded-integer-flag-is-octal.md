# `get --version 010` returned version 8

**Found by** a model tester, by reading.

**Cause.** pflag parses integers with a base prefix, so a zero-padded number is octal.

**Fix.** The check of all flags refuses an integer whose padding would change its value. Its first form missed `0_10`, which Go also reads as octal.

**Test.** `cli.TestPaddedIntegerIsNotReadAsOctal`.
