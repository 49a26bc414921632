package signedset

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	generationLabel = "sharevault generation v4\x00"
	intentLabel     = "sharevault generation intent v4\x00"
)

// Target names what a [Revocation] ends.
type Target [20]byte

// LoginTokenIDSize is the size of the ID at the start of the [Target] of a login token, whose rest is zero.
// Every other target is a hash.
const LoginTokenIDSize = 12

func (m *Content) isLoginTokenRevocation() bool {
	const paddingSize = len(Target{}) - LoginTokenIDSize
	return m.Kind == KindRevocation && [paddingSize]byte(m.Subject[LoginTokenIDSize:]) == [paddingSize]byte{}
}

// CreateTarget returns the target of name in the namespace label.
func CreateTarget(label string, name []byte) Target {
	digest := sha256.Sum256(append([]byte(label), name...))
	return Target(digest[:])
}

// Revocation ends a credential that needs no entry of its own. All fields are part of the subject, so no signer
// can replace a revocation with one that is dropped earlier.
type Revocation struct {
	Target Target
	// ExpiryUnixMilliseconds is the latest time at which the credential can be valid, or 0.
	ExpiryUnixMilliseconds uint64
	HorizonIndex           HorizonIndex
}

func (r Revocation) getSubject() (subject Subject) {
	fields := subject[copy(subject[:], r.Target[:]):]
	binary.BigEndian.PutUint64(fields, r.ExpiryUnixMilliseconds)
	binary.BigEndian.PutUint32(fields[8:], uint32(r.HorizonIndex))
	return subject
}

// CreateContent returns the content that puts r into effect.
func (r Revocation) CreateContent() Content {
	return Content{
		Key: Key{Kind: KindRevocation, Subject: r.getSubject()}, Version: RevokedVersion,
		ExpiryUnixMilliseconds: r.ExpiryUnixMilliseconds, HorizonIndex: r.HorizonIndex,
	}
}

// GetRevocation returns the revocation of the credential whose entry is m, with the start of its subject as target.
func (m *Content) GetRevocation() Revocation {
	return Revocation{Target(m.Subject[:]), m.ExpiryUnixMilliseconds, m.HorizonIndex}
}

func (m *Content) isCanonicalRevocation() bool {
	return m.Version == RevokedVersion && m.Subject == m.GetRevocation().getSubject()
}

// IsRevoked reports whether the set holds one of revocations, or would have dropped it.
func (s *Set) IsRevoked(revocations ...Revocation) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, revocation := range revocations {
		if s.entries[KindRevocation][revocation.getSubject()] != nil ||
			s.isDroppedLocked(revocation.ExpiryUnixMilliseconds, revocation.HorizonIndex) {
			return true
		}
	}
	return false
}

// GetGenerationRevocation returns the revocation of all login tokens of one generation of a role.
func GetGenerationRevocation(role Subject, generation uint64) Revocation {
	return Revocation{Target: CreateTarget(generationLabel, binary.AppendUvarint(role[:], generation))}
}

// GetGeneration returns the first generation of role that is not revoked. isConfirmed is true if a successful read has
// started after the arrival of each earlier generation's revocation.
//
// Invariant: the set then holds every change that was acknowledged before those revocations, such as the exclusion of
// a subject. A read without a quorum can bring a revocation alone. model/token_generation.pml checks this.
func (r *Replica) GetGeneration(role Subject) (generation uint64, isConfirmed bool) {
	confirmedSequence := r.confirmedSequence.Load()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for isConfirmed = true; ; generation++ {
		held := r.entries[KindRevocation][GetGenerationRevocation(role, generation).getSubject()]
		if held == nil {
			return generation, isConfirmed
		}
		isConfirmed = isConfirmed && held.sequence <= confirmedSequence
	}
}

// getGenerationIntent ends no credential. It is durable before any copy holds the revocation of generation.
func getGenerationIntent(role Subject, generation uint64) Revocation {
	return Revocation{Target: CreateTarget(intentLabel, binary.AppendUvarint(role[:], generation))}
}

// PlanGenerationRevocations returns the contents that revoke all login tokens of role. The write of intents must
// succeed before that of revocations starts: a gateway can find an interrupted revocation that the next operator's
// read misses, and issue tokens of the next generation. Both lists repeat the earlier generations.
func (s *Set) PlanGenerationRevocations(role Subject) (intents, revocations []Content) {
	for generation, isLast := uint64(0), false; !isLast; generation++ {
		intent, revocation := getGenerationIntent(role, generation), GetGenerationRevocation(role, generation)
		intents, revocations = append(intents, intent.CreateContent()), append(revocations, revocation.CreateContent())
		isLast = !s.IsRevoked(intent, revocation)
	}
	return intents, revocations
}
