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
	// isIntent is true if the element only announces the renewal. See [entryWriter.writeRenewals].
	isIntent bool
}

// renewalList is the payload of an entry of [signedset.KindRenewals]. Tokens share an entry, because a gateway
// that starts must verify the signature of each entry, and every node must store it.
type renewalList []renewal

// Code implements [codec.Message].
func (l *renewalList) Code(c *codec.Codec) {
	codec.List(c, (*[]renewal)(l), func(element *renewal, c *codec.Codec) {
		c.Array(element.tagAndNonce[:])
		const intentFlag = 1 << 48 // Earlier releases have written no intents.
		combined := element.expiryUnixMilliseconds
		if element.isIntent {
			combined |= intentFlag
		}
		codec.Index(c, &combined, 2*intentFlag)
		element.expiryUnixMilliseconds, element.isIntent = combined%intentFlag, combined >= intentFlag
	})
}

type indexContent struct {
	expiriesByToken map[[12]byte]uint64
	// intentsByToken holds the announced expiries that are above those of expiriesByToken.
	intentsByToken map[[12]byte]uint64
	// sizesByRole holds the memory that the renewals and revocations of each role occupy.
	sizesByRole       map[roleTag]int
	sizesByCredential map[credentialTag]int
}

func (c *indexContent) addSize(tag credentialTag, size int) {
	c.sizesByRole[roleTag(tag[:])] += size
	c.sizesByCredential[tag] += size
}

func (c *indexContent) addEntry(entry *signedset.Entry) {
	var renewals renewalList
	if entry.Kind == signedset.KindRevocation {
		c.addSize(credentialTag(entry.Subject[:]), revocationSize)
	} else if entry.Kind != signedset.KindRenewals || codec.Decode(entry.Payload, &renewals) != nil {
		return
	}
	for _, element := range renewals {
		key, expiry := element.tagAndNonce, element.expiryUnixMilliseconds
		switch {
		case expiry <= c.expiriesByToken[key]:
		case element.isIntent:
			c.intentsByToken[key] = max(c.intentsByToken[key], expiry)
		default:
			c.expiriesByToken[key] = expiry
			c.addSize(credentialTag(key[:]), renewalSize)
			if c.intentsByToken[key] <= expiry {
				delete(c.intentsByToken, key)
			}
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
		rebuilt := indexContent{
			expiriesByToken: map[[12]byte]uint64{}, intentsByToken: map[[12]byte]uint64{},
			sizesByRole: map[roleTag]int{}, sizesByCredential: map[credentialTag]int{},
		}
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

// getExpiries returns the Unix epoch for a token without a renewal, or without the intent of a further one.
func (x *entryIndex) getExpiries(tagAndNonce [12]byte) (renewed, intended time.Time) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return time.UnixMilli(int64(x.content.expiriesByToken[tagAndNonce])).UTC(), time.UnixMilli(int64(x.content.intentsByToken[tagAndNonce]))
}

func (x *entryIndex) getRoleSize(tag roleTag) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.content.sizesByRole[tag]
}

func (x *entryIndex) getCredentialSize(tag credentialTag) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.content.sizesByCredential[tag]
}
