# A full member delays its group's catch-up

**Open. Found by** a model tester: nine members caught up in 20 s beside a member with a full disk, and in 1 s beside a dead one.

**Cause, by reading.** The full member waits in `Sync` (`internal/catchup/exchange.go`) until `taskTimeout`. No fix was attempted.

The same state makes the full-disk variant of the script `worker-discards-return-spares` exit with 2: in 2 of 3 runs at ff32c64, and 2 of 4 at 25ccca2. It precedes any return, so the commits of returns are not its cause. All stripes returned, and the member served 1 s after space was freed.
