package login

import (
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// The memory that a renewal and a revocation occupy in each copy of the signed set, in bytes.
const (
	renewalSize    = 32
	revocationSize = 400
)

// renewal extends one token.
type renewal struct {
	tagAndNonce            [12]byte
	expiryUnixMilliseconds uint64
}

// renewalList is the payload of an entry of [signedset.KindRenewals]. Tokens share an entry, because a gateway
// that starts must verify the signature of each entry, and every node must store it.
type renewalList []renewal

// Code implements [codec.Message].
func (l *renewalList) Code(c *codec.Codec) {
	codec.List(c, (*[]renewal)(l), func(element *renewal, c *codec.Codec) {
		c.Array(element.tagAndNonce[:])
		codec.Index(c, &element.expiryUnixMilliseconds, 1<<48)
	})
}

type indexContent struct {
	expiriesByToken map[[12]byte]uint64
	// sizesByRole holds the memory that the renewals and revocations of each role occupy.
	sizesByRole map[roleTag]int
}

func (c *indexContent) addEntry(entry *signedset.Entry) {
	var renewals renewalList
	if entry.Kind == signedset.KindRevocation {
		c.sizesByRole[roleTag(entry.Subject[:])] += revocationSize
	} else if entry.Kind != signedset.KindRenewals || codec.Decode(entry.Payload, &renewals) != nil {
		return
	}
	for _, element := range renewals {
		if element.expiryUnixMilliseconds > c.expiriesByToken[element.tagAndNonce] {
			c.expiriesByToken[element.tagAndNonce] = element.expiryUnixMilliseconds
			c.sizesByRole[roleTag(element.tagAndNonce[:])] += renewalSize
		}
	}
}

// entryIndex follows the renewals and revocations in set. It is safe for concurrent use.
type entryIndex struct {
	set *signedset.Set

	// updateMutex guards position.
	updateMutex sync.Mutex
	position    signedset.Position

	mutex   sync.RWMutex
	content indexContent
}

// addArrivals rebuilds the index after a horizon, without blocking its readers.
func (x *entryIndex) addArrivals() {
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	entries, isReset := x.set.ListArrivals(&x.position)
	if isReset {
		rebuilt := indexContent{expiriesByToken: map[[12]byte]uint64{}, sizesByRole: map[roleTag]int{}}
		for _, entry := range entries {
			rebuilt.addEntry(entry)
		}
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.content = rebuilt
		return
	}
	for _, entry := range entries {
		x.mutex.Lock()
		x.content.addEntry(entry)
		x.mutex.Unlock()
	}
}

// getRenewedExpiry returns the Unix epoch for a token without a renewal.
func (x *entryIndex) getRenewedExpiry(tagAndNonce [12]byte) time.Time {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return time.UnixMilli(int64(x.content.expiriesByToken[tagAndNonce])).UTC()
}

func (x *entryIndex) getRoleSize(tag roleTag) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.content.sizesByRole[tag]
}
