# Checking campaign histories

## Problem

A 30-minute campaign at 2,000 operations/s records 3.6 million operations. Porcupine's search is exponential in the number of concurrent operations. An indeterminate write is concurrent with everything after it, and a fault stalls many reads of a hot path at once.

## Options

1. **Partition by path, and give indeterminate writes an infinite return time.** On one generated history of 200 operations, about 8 of them concurrent and 20% of the writes indeterminate, this takes 167 ms (`BenchmarkConcurrentHistory`). It remains in the tests as the reference.
2. **Assign each unexplained version to an indeterminate write greedily**, preferring a check-and-set. It looked exact on paper and is not: the comparison with option 1 on random histories found a false alarm at seed 347. An acknowledged delete returns no version, yet it bounds the time of the write before it, and the greedy rule ignored that bound.
3. **Reduce the history and let the model choose** (chosen). An unread indeterminate put or delete becomes an instant that increments a counter in the model's state. An unexplained version gets one candidate put and one candidate check-and-set. Among reads with one result, only the first to return and the last to be called remain. The model rejects a write while reads of the previous version are outstanding. The history of option 1 takes 0.36 ms. The three parts were not timed separately.

Option 3 gives the verdict of option 1 on 20,000 random histories, of which at least 2,000 have each verdict.

## Scale

A simulated 30-minute load on an in-memory store (3,599,384 operations on 5,000 paths, 12,964 of them indeterminate) is checked in 3.1 s with `GOMAXPROCS=2`; the process peaked at 913 MiB. Porcupine's memory is quadratic in one path's operations, so the hot paths change every 50,000 operations. All figures are from an AMD EPYC guest that other jobs were loading.
