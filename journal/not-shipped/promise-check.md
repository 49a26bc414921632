# Additions to promise-check.md

**Not shipped.** These passages extend [promise-check.md](../promise-check.md). Their code exists only in commit 66d0846, which squashes the commits named below.

- **200000262.** A put stalled for over 2 s, and the seed's eightfold node clock fenced it. Its second attempt then
  reached the timeout. The guess of two lying relays was wrong; `lying-nodes.md` has the cause.

## With compact items

On 8 vCPUs, a quarter of the usual machine. Seed 5 passed 30 of 30 at `7f61b38`, with 119,125 answered operations.

Seed 6 at `9bbe080` was **aborted** after 429 s. `refresh` of 1,000 paths finished 19 in its first 7 s, then failed 43 and exited with 1, at a CPU pressure of 88%. No epoch changed meanwhile. The checker did not keep the command's last error, so the cause is not established; timeouts of its first batch would fit. The histories until then were linearizable.

Two more runs of that seed and commit followed. On another machine of the same size, 30 of 30 passed. On the first, it was aborted at the same step, with 50 failed refreshes after a slow start and no failed request. Without the load, the same command on that kept cluster refreshed all 1,000 paths in 4.2 s. So the data is whole, and the likely cause is that `refresh` gives up on paths that time out in a saturated cluster. **Open:** keep the command's output in the checker, and let a pass repeat such paths or slow down.

The ageing run passed again at `9bbe080`: 300 joins, 217,927 of 217,927 operations answered, and PROVED.
