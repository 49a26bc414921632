# The repair code

## Problem

A lost share must come back from 3 neighbours in its site. Shamir 8-of-16 has no such locality: any 8 shares are independent, and a node that gathers 8 has the secret. Added redundancy must therefore give locality without lowering the threshold of 8 nodes.

## Choice

Each stripe of 4 shares gets 3 pieces on 3 further nodes. A piece is `s_a + λ·s_b + (λ+1)·s_c` with λ in GF(2^16). The coefficients sum to zero, so the secret cancels. `docs/reference/sharing-format.md` has the constants. `code_test.go` and `equations_test.go` derive these numbers:

| Property | Result |
|-|-|
| Sets of 7 items that reveal the secret | 0 of 1,184,040 (0.3 s to enumerate) |
| Sets of 8 shares that reveal it | 12,870 of 12,870 |
| Rank of the 12 pieces, of a stripe | 7, 4; the secret is outside both spans |
| Single and double losses repaired with 3 helpers | 7 of 7, 21 of 21 |
| Triple losses | 25 with 3 helpers, 7 with 4, 3 not local |
| Equations with 3 helpers, for slots 0 to 6 | 3, 2, 2, 2, 1, 1, 1 |

Each triple loss that is not local is one of `s1`, `s2`, `s3` with both pieces that contain it. Rebuilding any one of the three from 8 shares makes the other two local again.

## Rejected codes

| Option | Reason |
|-|-|
| λ in GF(2^8) | With the low bytes of the chosen λ, 3,945 sets of 7 and 5 of the 376,740 sets of 6 reveal the secret. This is now the seeded bug of the enumeration. Chance predicts about 1,184,040 / 256 = 4,600 such sets, so a search for better constants in this field is not promising; none was run. |
| Pieces stored on the share holders | 3 nodes with 3 shares and a piece know the fourth share, so 6 nodes in 2 groups know the secret (`TestPiecesOnShareHoldersLowerTheThresholdToSix`). |
| One parity per stripe | It survives one loss, and a parity over 4 shares needs 4 helpers. Not built. |
| Sub-sharing each share among 3 neighbours | 16 × (1 + 3) = 64 nodes per write instead of 28, and the pieces alone determine the secret. Not built. |

## Masks

Without masks the target would receive 3 items, and so hold 3 of the 8 dimensions. Each pair of helpers adds one keystream, keyed by its pairwise key and the whole spec. A contribution from another epoch, write or helper list then turns the sum into noise, which the digest rejects.

Repair and rebuild share the mask code and one Gauss-Jordan solver. Repair solves its equations once per process. Rebuild solves on each call and costs 15–24 µs per helper at 1,400 bytes, against 3.7–6.9 µs for repair. A rebuild permits a zero coefficient, which occurs when 3 of its helpers already determine the target; such a helper sends only masks.

## Speed

One core of a shared AMD EPYC guest, items of 1,536 bytes, range of 3 interleaved runs. Other work ran on the machine, so differences below a factor of 2 are noise. The rejected variants were timed as isolated steps, not built into the package.

| Step | Chosen | Alternative |
|-|-|-|
| Randomness for 7 items | AES-256-CTR from a seed: 2.5–5.0 µs | `crypto/rand` directly: 34–38 µs |
| Shares | Draw 7 shares and interpolate 9: 0.6–1.3 µs | Draw 7 coefficients and evaluate 16: 4.2–9.0 µs |
| Interpolation for a read | 8 vector multiply-adds: 0.44–0.67 µs | A library encoder per subset: 1.1–1.9 µs |
| Item buffer | One allocation: 4.1–5.5 µs | Reuse after zeroing: 0.3–0.5 µs |

- Drawing shares gives the same distribution as drawing coefficients, because the map between them is a bijection. The 9 × 8 matrix fits one library kernel, whose limit is 10 × 10, and the 16 × 8 one does not.
- Buffer reuse lost although it is faster. Allocation and garbage collection were 33% of a split in the worst profile, with a nearly empty heap. But a late reader of a pooled buffer would send one write's share to another write's node, and 4,000 writes per second spend at most 0.1 core on this.
- A whole split takes 47–57 µs. Its floor is 28 SHA-256 digests at 1.2 µs, or 34 µs. All field arithmetic is 3.3–5.0 µs with GFNI, 6.3–9.4 with AVX2, 17–45 with SSSE3, and 300–435 with the portable kernel. Only a multi-buffer or different hash would gain much.
- A read that has 16 wrong shares tries all 12,870 subsets: 30–39 ms, and 0.8 s for the largest secret.

## Side channels

The library multiplies the remainder of an unaligned operand, and everything on a processor without vector instructions, with a table indexed by the data. Padding removes the first case and the portable kernel the second. The test corrupts that table and then splits, combines and repairs at all 513 item sizes; one unaligned byte makes the result wrong.

The timing comparison took three attempts. Welch's t over whole operations missed a seeded table lookup (t below 0.8 at 100,000 samples). A rank statistic over whole operations gave z = 0.7–4.8. Over the arithmetic alone, with 600,000 samples, it gives z = 0.1–2.7 for the real code and 10–28 with the seeded lookup (3 runs each). It is a benchmark and not a test, because it depends on machine load.
