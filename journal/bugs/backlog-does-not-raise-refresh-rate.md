# No backlog raised the refresh rate from 500 nodes on

**Found by** a model reviewer, by calculation.

**Symptom.** With 600 nodes, writes with 3 retired holders were refreshed at 600 a second whatever their number. 40 million secrets of 3 versions need 627 on average, so the backlog grew until a fourth holder had died.

**Cause.** A backlog raised the rate up to a constant, 500 a second, which the base rate of one refresh for each node exceeds from 500 nodes on. Both constants were chosen before versions were retained.

**Fix.** The rate is at least the one that refreshes the peak of the current backlog in 15 minutes. Only `--refresh-rate` limits that.

The options are calculated for one death in 600 nodes, which makes 0.6 million writes due for each version:

|Rule|1 version|3 versions|
|-|-|-|
|Before|600 a second, 17 minutes|600 a second, 50 minutes, with a death every 48|
|A ceiling of 3 for each node|1,800 a second, which reads pay for without need|1,800 a second. Too low again with 10 versions|
|The remaining backlog in 10 minutes|From 1,000 a second, 15 minutes|From 3,000 a second, 26 minutes|
|**The peak in 15 minutes**|669 a second, 15 minutes|2,000 a second, 16 minutes|

The first attempt kept the remaining backlog in 2 minutes as an upper limit. Its exponential tail took 21 minutes on 120 nodes with 3 versions.

**Cost.** Those refreshes, which take about 16 of the gateways' processors. A node that overstates its backlog can raise its gateway's rate to `--refresh-rate`, but only for writes that a second member confirms.

**Also found.** The threat model's 0.002 exposed secrets a year assumed one version. With 3 versions of every secret, 12 gateways need 11 minutes for the writes with a fourth retired holder, which gives 0.12 a year; 60 gateways give 0.0025. The threat model now states both.

**Tests.** `retirement.TestBacklogEndsWithinTwentyMinutesAtEverySize` and `TestRateFollowsOnlyTheCurrentBacklog`. They run the rule of the worker on counts; no cluster of that size was run for them.
