package register

import (
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// ItemStatus is what a chosen state proves about a stored item.
type ItemStatus uint8

const (
	// ItemUndecided means that the item's write may still commit.
	ItemUndecided ItemStatus = iota
	// ItemCurrent means that the item belongs to the current version.
	ItemCurrent
	// ItemObsolete means that no later state needs the item.
	ItemObsolete
)

// ClassifyItem classifies an item that group, of site, holds. s must be chosen.
//
// An item of the current write is obsolete only in a site that its stripe has left, because
// no move leads back there. In any other, a later state may name the group.
func (s *State) ClassifyItem(item *ItemHeader, group placement.GroupID, site int) ItemStatus {
	return s.NewItemClassifier(1).ClassifyItem(item, group, site)
}

// minIndexedItemCount is the number of items from which an index of the decisions saves time.
const minIndexedItemCount = 32

// ItemClassifier classifies items by one chosen state. A hot key has thousands of both decisions
// and undecided items.
type ItemClassifier struct {
	state *State
	// sortedTags holds those of the decisions, or is nil for few items.
	sortedTags []uint64
}

// NewItemClassifier returns the classifier of about itemCount items. s must not change during its use.
func (s *State) NewItemClassifier(itemCount int) ItemClassifier {
	classifier := ItemClassifier{state: s}
	if itemCount >= minIndexedItemCount {
		classifier.sortedTags = make([]uint64, len(s.Decisions))
		for index := range s.Decisions {
			classifier.sortedTags[index] = s.Decisions[index].Tag
		}
		slices.Sort(classifier.sortedTags)
	}
	return classifier
}

func (c ItemClassifier) isDecided(writeID sharing.WriteID) (isFound bool) {
	if c.sortedTags == nil {
		_, isFound = c.state.findDecision(writeID)
	} else {
		_, isFound = slices.BinarySearch(c.sortedTags, getTag(writeID))
	}
	return isFound
}

// ClassifyItem is [State.ClassifyItem].
func (c ItemClassifier) ClassifyItem(item *ItemHeader, group placement.GroupID, site int) ItemStatus {
	s := c.state
	if s.IsCurrent(item.WriteID) {
		switch location := &s.Locations[item.Stripe]; {
		case location.NamesGroup(group):
			return ItemCurrent
		case location.OtherSites.Contains(site):
			return ItemObsolete
		default:
			return ItemUndecided
		}
	}
	if item.Birth <= s.Fence || c.isDecided(item.WriteID) {
		return ItemObsolete
	}
	return ItemUndecided
}
