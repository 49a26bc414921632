package replica

import (
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

// vacancyTable holds the item fingerprints of the vacant writes of one range: the committed ones
// whose stripe this group holds as the primary group, and of which this member has no item. It
// saves a spare the record read for each claim, and a replacement that for each item. It may lack
// a write whose item was lost, and it never has a write that is not the committed one.
type vacancyTable struct {
	elements fingerprintSet
	count    int
}

const minVacancyCapacity = 16

func (t *vacancyTable) addFingerprint(fingerprint uint64) {
	if 100*t.count >= maxLoadPercent*len(t.elements) {
		t.resizeElements(len(t.elements) * 4 / 3)
	}
	if element := t.elements.findElement(fingerprint); *element == 0 {
		*element = fingerprint
		t.count++
	}
}

func (t *vacancyTable) removeFingerprint(fingerprint uint64) {
	if t.count == 0 || !t.elements.removeFingerprint(fingerprint) {
		return
	}
	if t.count--; 100*t.count < minLoadPercent*len(t.elements) && len(t.elements) > minVacancyCapacity {
		t.resizeElements(len(t.elements) / 2)
	}
}

func (t *vacancyTable) resizeElements(capacity int) {
	previous := t.elements
	t.elements = make(fingerprintSet, max(capacity, minVacancyCapacity))
	for _, fingerprint := range previous {
		if fingerprint != 0 {
			*t.elements.findElement(fingerprint) = fingerprint
		}
	}
}

// setVacancy records whether the write of stripe, the committed one of key, is vacant.
func (k *keyRange) setVacancy(key placement.KeyID, stripe *Stripe, isVacant bool) {
	fingerprint := getItemFingerprint(key, stripe.WriteID, stripe.Index)
	if isVacant && !stripe.IsHandoff {
		k.vacancies.addFingerprint(fingerprint)
	} else {
		k.vacancies.removeFingerprint(fingerprint)
	}
}

func (k *keyRange) isVacant(name sharing.WriteName, stripe uint8) bool {
	return k.vacancies.elements.containsFingerprint(getItemFingerprint(name.Key, name.WriteID, stripe))
}

// isVacantInOwnStripe is isVacant for the stripe that the cluster map gives this group.
func (r *Replica) isVacantInOwnStripe(keys *keyRange, name sharing.WriteName) bool {
	stripe, isPrimary := r.Map.FindStripe(name.Key, r.Self.Group)
	return isPrimary && keys.isVacant(name, uint8(stripe))
}

// fillVacancy stores item if its write is vacant.
func (r *Replica) fillVacancy(keys *keyRange, item *register.Item) (isHandled bool, err error) {
	// The write of another key may have the same ID.
	if !keys.isVacant(sharing.WriteName{Key: item.Key, WriteID: item.WriteID}, item.Stripe) || r.HasItem(item.WriteID) {
		return false, nil
	}
	position := r.getPosition(item.Key)
	if !isSlotAllowed(position, item.Slot) {
		return true, errMisplacedItem
	}
	if err = r.putItem(item); err == nil {
		keys.toggleIrregular(item.Key, position < placement.SlotsPerStripe)
		keys.setVacancy(item.Key, &Stripe{Index: item.Stripe, WriteID: item.WriteID}, false)
	}
	return true, err
}

// AddVerifiedItem is [Replica.AddRebuiltItem] for an item that the caller has compared with its
// digest. It needs no record if the write is vacant.
func (r *Replica) AddVerifiedItem(item *register.Item) error {
	keys := r.lockRange(item.Key)
	isHandled, err := r.fillVacancy(keys, item)
	keys.mutex.Unlock()
	if isHandled {
		return err
	}
	return r.AddRebuiltItem(item)
}
