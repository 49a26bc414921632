# A list flag kept only its first line

**Found by** a model tester, who saw it once with `--bound-cidr`.

**Cause.** pflag reads one CSV record of the value, so `"$(cat FILE)"` lost every further line, with exit code 0.

**Fix.** The check of all flags refuses such a value.

**Test.** `cli.TestListWithSeveralLinesIsRefused`.
