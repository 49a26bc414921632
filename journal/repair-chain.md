# Three helpers to the target, or a chain

## Problem

A replacement node receives three contributions for each item: 10 GB for 2.8 GB of items. In a
chain, each helper adds its term to its predecessor's partial sum, and the target receives one.

## The chain

Commit `2cd5ad3`, removed by `c47c110`. Build it with
`-ldflags '-X sharevault/internal/repair.topology=chain'`.

- The pairwise masks are not enough. The last helper shares a key with both others, so it could
  unmask their partial sum and compute the target's item. Each helper therefore adds a third mask,
  shared with the target, which removes all three.
- Masks with the target alone are not enough either: it and the second helper would learn the first
  helper's item.
- A helper's record must be durable before it sends, so the three log syncs are in sequence.
- A batch splits at each hop. Sorting the helpers leaves 56 paths instead of 336.
- The experiment logs each hop at the real cost, but the audit cannot follow a partial sum.

## Measurements

`bench-repair --secrets 400000 --budget 100000000000` on the 4-vCPU machines of
`repair-speed.md`, with the same tree, one run each. Runs of the direct design varied by 1.5 s.

| | Three to the target | Chain |
|-|-|-|
| Onto a replacement | 11.0 s | 10.2 s |
| CPU of the replacement; of each survivor | 29.0 s; 9.9 s | 27.9 s; 11.7 s |
| Onto spares | 12.6 s | 13.2 s |
| CPU of each survivor | 17.9 s | 20.3 s |
| Read of a lost share at p50: replacement; spare | 12.9 ms; 15.3 ms | 19.3 ms; 23.1 ms |
| Bytes in the site | 1,719 MB; 1,864 MB | 1,726 MB; 1,870 MB |

## Choice

Three helpers send to the target. The chain moves the same bytes, and its gain on a replacement is
within the noise, because the target's link was not the limit (200 of 430 MB/s). It adds half to
the latency of a waiting read, which is the figure that matters most. It would win for background
repair onto a replacement whose link is slower than about 2 Gbit/s.
