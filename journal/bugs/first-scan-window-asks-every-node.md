# At full size, `rebuild` took nearly every group for unavailable

**Found by** the full-size run. `rebuild` restored 24 items in 160 s, and reported 11.2 of 12.7 million stripes as in a group with fewer than 7 caught-up nodes, while all 600 served.

**Cause.** The first request of each of a scan's 15 parts covered the whole part, so all 600 nodes sent 15 full pages at once: 4.7 GB. The process grew to 16 GB, and its first result came after the 25 s timeout of a call. A scan omits a failed node for 8 times the duration of its failure, which outlasted the run. The timeouts are inferred, because the last error was overwritten. `refresh` and `rebalance` share the scan.

**Fix.** If those pages could exceed 200 MiB, a part starts with one key range, and widens its requests as before. Doing so at every size would add about 9 round trips to each pass of a small cluster.

**Test.** `keyscan.TestFullNodesSendFewPagesBeyondTheirWindows` counts 7,810 needless pages without the fix, and none with it. The fix worked on 120 full nodes, and was not run on 600.
