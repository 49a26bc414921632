package repair

import "github.com/wayward-custody/sharevault/internal/core/placement"

// Backlog summarizes the stripes that a node has yet to complete.
type Backlog struct {
	// StripeCount counts the incomplete stripes, other than those in ReturnCount.
	StripeCount int
	// UnverifiedCount counts the stripes for which a member did not answer the last inventory.
	UnverifiedCount int
	// UnconfirmedCount counts the stripes in state [CommitUnconfirmed]. No other count has them.
	UnconfirmedCount int
	// ItemCount counts the items that await repair, and UnplacedCount those of them
	// that await the replacement of their home.
	ItemCount, UnplacedCount int
	// UndecodableCount counts the stripes that local repair cannot restore.
	UndecodableCount int
	// UndecodableRetainedCount counts those of retained writes. They block nothing, so no other count has them.
	UndecodableRetainedCount int
	// RetainedItemCount counts the items of ItemCount that belong to retained writes.
	RetainedItemCount int
	// ReturnCount counts the whole stripes that await the move to their primary group.
	ReturnCount int
	// CountsByMissingShares partitions StripeCount by [Finding.MissingShareCount].
	// It also has the undecided stripes that only lack the items of absent homes.
	// The status page derives the fewest shares of any secret from it.
	CountsByMissingShares [placement.SharesPerStripe + 1]int
	// countsByMissingItems partitions StripeCount by [Finding.MissingCount].
	countsByMissingItems [placement.SlotsPerStripe + 1]int
	// unexplainedCount counts the stripes whose last finding has hasUnexplainedLoss.
	unexplainedCount int
}

// stripeCounts is what one stripe adds to a [Backlog].
type stripeCounts struct {
	missingCount, awaitingCount      uint8
	missingShareCount, unplacedCount uint8
	isUndecodable, isUnverified      bool
	hasUnexplainedLoss, isRetained   bool
	// isLostRetained is true for an undecodable stripe of a retained write. Only its owner sets isUndecodable.
	isLostRetained bool
	// isUnconfirmed is true while nothing shows that the stripe lacks an item. It ends when a
	// step finds an item missing, or after maxRetryShift steps without progress.
	isUnconfirmed bool
	// isListed is true during the first step of a key that only a scan has named. It adds nothing.
	isListed bool
}

func newStripeCounts(finding *Finding) stripeCounts {
	counts := stripeCounts{
		missingCount: uint8(finding.MissingCount), awaitingCount: uint8(finding.AwaitingCount),
		missingShareCount: uint8(finding.MissingShareCount), unplacedCount: uint8(finding.UnplacedCount),
		isUndecodable: finding.IsUndecodable && finding.IsOwned, isUnverified: finding.IsUnverified,
		hasUnexplainedLoss: finding.hasUnexplainedLoss, isRetained: finding.isRetained,
	}
	if finding.isRetained && finding.IsUndecodable {
		return stripeCounts{isLostRetained: true, isUndecodable: counts.isUndecodable}
	}
	// Several members may keep a stripe queued that none can repair, so only its owner counts it.
	if (finding.IsUndecodable || finding.UnplacedCount > 0 || finding.isDeferred) && !finding.IsOwned {
		counts.awaitingCount, counts.unplacedCount = 0, 0
	}
	return counts
}

// addStripe adds counts if sign is 1, and subtracts them if it is -1.
func (b *Backlog) addStripe(counts stripeCounts, sign int) {
	if counts.isListed {
		return
	}
	if counts.isUnconfirmed {
		b.UnconfirmedCount += sign
		return
	}
	if counts.isLostRetained {
		if counts.isUndecodable {
			b.UndecodableRetainedCount += sign
		}
		return
	}
	if counts.isUnverified {
		if b.UnverifiedCount += sign; counts.missingCount == 0 && counts.awaitingCount == 0 {
			return
		}
	}
	if b.ItemCount += sign * int(counts.awaitingCount); counts.isRetained {
		b.RetainedItemCount += sign * int(counts.awaitingCount)
	}
	b.UnplacedCount += sign * int(counts.unplacedCount)
	if counts.isUndecodable {
		b.UndecodableCount += sign
	}
	if counts.hasUnexplainedLoss {
		b.unexplainedCount += sign
	}
	b.StripeCount += sign
	b.CountsByMissingShares[counts.missingShareCount] += sign
	b.countsByMissingItems[counts.missingCount] += sign
}

// hasSuspectedLosses reports whether the last finding of a stripe exceeds the absence of plannedCount members.
func (b *Backlog) hasSuspectedLosses(plannedCount int) bool {
	for missingCount, stripeCount := range b.countsByMissingItems {
		if stripeCount > 0 && exceedsAbsences(missingCount, b.unexplainedCount > 0, plannedCount) {
			return true
		}
	}
	return false
}
