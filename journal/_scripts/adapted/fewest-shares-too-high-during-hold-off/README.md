The assertion is unchanged. The set-up differs in two points.

- The original inverts bytes up to the file's size. Compact items make the log so short that some offsets are in its preallocated zeros. Repair appends an item there, and the second inversion damages it where no node can have noticed. This copy spreads its 24 offsets over the records of the secrets that it reads.
- On a busy machine, group 0 is the handoff group of some puts, and keeps their records without items. The original counts these as stripes with 0 shares. This copy omits a path only if each of the other 4 groups holds 4 of its shares.
