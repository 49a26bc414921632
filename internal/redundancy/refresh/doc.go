// Package refresh replaces the 28 items of a secret by new ones without combining
// them. Old and new items do not combine, and the version stays the same.
//
// A [Dealer] refreshes one path in four exchanges:
//
//  1. It locates the holder of each slot of the latest write.
//  2. It sends each holder one delta of a sharing of zero. The holder adds its item,
//     and reports the digest of the sum.
//  3. It repeats each delta with the 7 digests of the stripe. The holder stores the
//     sum under a new write ID, so it keeps no state between the two exchanges.
//  4. Once all 28 sums are durable, it submits [register.CommandRefresh].
//
// Until that command is chosen, the new items are those of an undecided write, which
// the nodes fence and erase like those of a dead writer. The dealer receives no item,
// unless it restores up to 7 for [Target.MayRestoreItems].
//
// A holder need not have the old item. The dealer then adds the delta to sums of padded
// terms, and the holder removes the pads, so the new write can be in any groups.
//
// [Dealer] and [Holder] have no goroutine, timer or network of their own. [Session]
// connects a dealer to a cluster, and [Session.Run] selects the secrets that are due.
// [Session.RenewSpares] refreshes those that lack eligible spares.
package refresh
