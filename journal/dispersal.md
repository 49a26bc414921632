# Shamir shares against encrypt-then-disperse

## Problem

Each of a write's 28 items is as large as the secret. Encrypting the secret, erasure-coding the ciphertext 8-of-16 and sharing only the key makes an item an eighth of that, but 7 items then hide the secret only as well as AES does.

## Experiment

Commit `8eaac70`, `experiments/dispersal`. It computes 28 items and digests as the product does. Its pieces use a generic code of the same dimensions, so they cost the same but were not checked for secrecy. A node's put is the digest check, the encoding and `Put`, with 64 puts per sync, in memory. Ranges of 3 runs in CPU-µs, on one processor of a shared, loaded AMD EPYC virtual machine:

|Secret|Scheme|Item, B|On disk, B|Split|Combine|Node put|Node get|
|-|-|-|-|-|-|-|-|
|256 B|Shamir|384|723|18–24|1.6–2.0|2.5–2.9|1.7–1.9|
||Dispersal|128|467|15|3.1–3.4|1.9–2.2|1.3–1.4|
|4 KB|Shamir|4,224|4,563|105–145|5.2–8.2|9.6–16|4.8–6.6|
||Dispersal|640|979|28–31|4.9–6.9|2.9–5.1|1.7–2.4|
|64 KiB|Shamir|65,664|66,004|1,500–2,100|64–96|136–462|46–49|
||Dispersal|8,320|8,659|213–218|32–39|22–32|7.7–8.7|

A first series measured wall time and varied up to sevenfold under the load; it was discarded.

## Choice

Shamir stays, because the product promises that a group or site learns nothing, without a computational assumption.

The expected factor of 8 appears only at 64 KiB. The key share, the padding and 339 bytes of digests and headers reduce it on disk to 1.5 at 256 B and 4.7 at 4 KB. At 4 KB, dispersal would save about 0.3 ms of CPU time per write (one split and 28 puts) and 30 µs per read (8 gets). It saves no message and no fsync, which cost more. It would matter for secrets of tens of kilobytes.
