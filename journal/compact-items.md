# Compact items

Built and measured in commit 66d0846, which squashes the commits named below, and ported from there without the shorter votes.

## Problem

Every item was as long as its secret. A mean secret of the reference workload has 1,385 B, and took 64 KB on disks and 60 KB between sites. That bought no secrecy: 7 of the 16 shares were an AES keystream, so it already rested on AES.

## Choice

Krawczyk's construction, inside the existing code: encrypt under a fresh key, share the key, and make the ciphertext the first 8 shares of the other columns. Repair, rebuild, degraded reads and the audit's algebra work on columns, and did not change. Full-size shares stay as `item_format = "shamir"`, in the same stored format as before, but with every random share from `crypto/rand`.

40 nodes in 4 namespaces on 4 cores of a shared machine, 3,000 secrets, uniform keys. Bytes are IP bytes between sites, so they omit the site of the client. Windows of 10 s at 800 reads or 120 writes a second, less idle traffic; three alternating runs of the first three columns, then of the last two.

| | 669c360 | `shamir`, 8d9080d | `compact`, 8d9080d | 23f8e1e | Shorter votes, a87474b |
|-|-|-|-|-|-|
| Live bytes of a secret on 40 nodes | 63,800–64,300 | 58,000–58,300 | 20,500–20,700 | 20,000–20,300 | 20,100–20,200 |
| Bytes of a read | 8,470–8,840 | 7,610–8,320 | 2,290–2,630 | 2,330–2,850 | 2,250–2,490 |
| Bytes of a write | 60,200–68,400 | 59,500–60,100 | 28,700–31,500 | 29,400–30,000 | 27,200–28,100 |
| Bytes of an operation, 5 to 1 and Zipf 0.99 | 27,600–30,800 | 21,400–22,200 | 9,830–10,200 | 9,490–10,100 | 8,930–9,600 |
| Node CPU of a write, ms | 11.9–14.4 | 11.2–11.9 | 10.0–11.7 | 9.8–10.4 | 10.6–10.9 |
| Node CPU of a read, ms | 0.96–1.08 | 0.76–0.89 | 0.60–1.05 | 0.58–0.95 | 0.66–0.84 |
| Client CPU of a write, ms | 1.9–2.8 | 2.8–2.9 | 2.6–2.8 | 2.4–2.6 | 2.7–2.8 |

The second and third columns differ only in the format: compact has 35% of the live bytes, 30% of a read's and 51% of a write's. Its gain in CPU is within the noise at these rates, where wake-ups dominate. It is the default.

**The target of a third of the bytes is met for reads (28%) and missed for writes (45%).** Five reads and a write take 38%. The Zipf row shows 31%, but it flatters: the first column also lacks other work on saturation. The 21 remote items are now 8 KB of a write's 27. The rest is the register's 152 messages and their packet headers, which no item format changes.

## Each change's own gain

Mean bytes of one item, calculated over the reference sizes:

| Step | Data | Digests | With 43 B of header |
|-|-|-|-|
| Before | 1,558 | 224 | 1,825 |
| Compact, still aligned to 128 B | 275 | 224 | 542 |
| Padding to vectors in scratch memory only | 225 | 224 | 492 |
| Digests of 16 B | 225 | 112 | 380 |

With the store's and the records' savings, `bench-repair --secrets 266666` has 146 MB live on its largest node, so 1.46 GB on a full one.

Microseconds for a secret of 1,400 B on one shared core, three alternating runs:

| | Before | After | Cause |
|-|-|-|-|
| Split | 50–65 | 18–22 | Compact. SHA-256 of the 28 items is 60% of what remains |
| Split, `shamir` | 50–65 | 87–100 | 10 KB from the kernel's generator instead of AES |
| Digest | 1.2 | 0.32–0.36 | Compact |
| Contribution of 1,536 B | 2.2–3.7 | 2.0–3.0 | One AES key schedule for each pair and batch, not an HMAC and a schedule for each mask |
| Contribution, compact | 2.0–3.0 | 1.2–2.1 | Compact |
| Combine | 3.3–4.4 | 6.1–6.5 | **Slower:** 72 short products instead of 8 long ones, for stripes 2 and 3, the worst pair. Sharing the Lagrange denominators took it from 6.6–8.5 to 5.0–5.4 in single runs |
| Verify the writer's tag | 1.8–2.3 | 1.3–1.6 | A pooled HMAC, without its 7 allocations |

The last two columns of the first table isolate a wire change that saves 7% of a write: proposals use the short layout of records, a vote has a signature only with its certificate, and a read reply names its ballot and write ID once. A committed and an accepted report of one proposal then differ in the signature, so witnesses ignore it.

## The length names the format

A format field would have to be in items, contributions, rebuild orders and the replies to a dealer, and each is a place to lie. A dealer that takes a compact item for a full-size one destroys the ciphertext, and its self-check passes. Instead, full-size lengths are multiples of 128 and compact ones are 8 modulo 16. Digests cover the length, sums need equal lengths, and a holder judges a delta by its own item. `TestFalseItemSizesDestroyNoSecret` has every node lie; it fails once `AddDelta` omits its check.

## The two traps

- **Key columns.** `TestNoSevenItemsAndTheBodyRevealPartOfTheKey` finds the key columns of real splits, takes all other columns for public, and enumerates over GF(2^8). None of the 1,184,040 sets of 7 leaks. With the key at the front, 1,088,633 do, and 8 sets of 4: an element then pairs a key byte with a public one, so one piece gives two equations in the key's coefficients.
- **Deltas** have 32 bytes, whatever the secret's length. The body is equal across refreshes, which harms nothing: the audit's claims are about the key columns, and masks and digests are bound to the write ID.

## Rejected

| Option | Gain | Why not |
|-|-|-|
| Lengths in steps of 16 B of the secret | 7 B an item | Nodes would learn a password's length to 16 bytes. Steps of 16 B in the item are still steps of 128 in the secret, so they learn nothing new |
| Not storing an item's own digest | 16 B | It is the only check of an item before a refresh gives wrong bytes a matching digest, and each read logs it, so it would cost a hash a read |
| A shorter envelope or commitment | 2 B each | The body's overhead is divided by 8. A second envelope format is not worth that |
| GCM without a commitment | 4 B | A lying node shifts the key by an offset that it knows, and GCM is not binding across keys |
| A mask counter from 128 bits of a hash | 2 AES blocks a mask | The target chooses the transcript, so 2^64 offline trials would give two equal masks. The CBC-MAC of all 256 bits keeps the counter secret |
| Masks block by block, without `cipher.NewCTR` | 1 KB of allocation; 1.9 µs against 2.0–2.4 | 6.0 µs against 2.6 for full-size items |

## Wrong guesses

- A contribution was expected below 1 µs. The two counter streams that the library allocates are 30% of it.
- `Format` began as an integer with a text form. The TOML library stores `item_format = 7` in such a type without calling its parser, so it is a string.
- Three tests depended on long items to fill a disk or a repair budget, or matched a size only through rounding. They now write the same item bytes as before.
- The timing comparison lost its seeded leak with items of 72 B (z = 3.8). With 552 B it shows 3.9–5.3 against 0.5–0.9 without the leak, on a busy machine, so its limit of 4.5 is marginal there.

## Tests that the shorter items weakened

`TestReadToleratesWrongShares` forged shares of a secret without its envelope. Full-size items of both had 384 bytes, but compact ones have 72 and 88, and a reader never combines two lengths. The test now asserts equal lengths. The promise check interrupts a repair whose duration came from a byte budget; that budget fell from 700,000 to 150,000 by calculation.
