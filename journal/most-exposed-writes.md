# The most exposed writes get the full rate

## Problem

The known issues said that dead disks determine an expected 0.1 of 40 million secrets a year, because a refresh follows the third
death of a holder by up to 20 minutes, and that no refresh runs in a region's outage. Neither had a test.

## What the figure missed

It assumed that a write waits for all 20 minutes while 5 more holders die. But the fourth death already moved a write to the front of
the backlog. What then set its wait was the paced rate, 600 a second in the cluster. A second death in one group makes two thirds of a
backlog urgent, 400,000 writes, which took 11 minutes. The risk grows with the fourth power of that time.

## Options

All figures are calculated (`retirement.TestExposureBoundsOfTheThreatModel` has the method). Only the last option was built.

|Rule|Secrets a year|Cost|
|-|-|-|
|As documented|0.11||
|Refresh at the second death|About 0.001|Half as many refreshes again, for ever, and a backlog of 25 minutes|
|Every backlog in 2 minutes|Below 0.0001|5,000 refreshes a second, 90 cores, after each of 30 deaths a day. Reads outrank that|
|**A write with 4 or more retired holders gets the whole `--refresh-rate`**|0.002|Three times the rate, for an estimated hundredth of the refreshes|

Half of the remainder is from puts that replace an urgent write, whose erasure is then deferred. With retained versions such a write
usually stays, and is refreshed. A lost or drained site counts 4 for all its secrets, so those now get the full rate too: 2 hours
instead of 6, at up to a third of each gateway's processors. An overloaded gateway still takes a tenth.

`TestOnlyALargeBacklogRaisesTheRate` measured the paced rate on writes with up to 5 retired holders. It now uses writes with exactly 3,
with the same limits, and `TestWritesWithAFourthRetiredHolderGetTheFullRate` covers the others.

## What remains

With two sites of a secret down, exactly 8 shares are left. A dealer could restore the other two stripes only by learning the secret,
and has no third stripe with which to expose a lying helper. I did not build that. `TestDeathsDuringAnOutageOfTwoSitesAddUpToASecret`
shows the effect, and is expected to fail.
