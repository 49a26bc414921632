package repairbench

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
)

const (
	// measuredGroup is the one group that runs.
	measuredGroup placement.GroupID = 0
	// groupsPerSite gives the group the share of key ranges that it has among 600 nodes.
	groupsPerSite = 5
	// absentAddress stands for the nodes of the other groups. Nothing listens on port 0.
	absentAddress = "127.0.0.1:0"
	// seedTime is the birth of the first secret, in 2025.
	seedTime register.Timestamp = 1_750_000_000_000_000
	// maxSeededVersion is the most writes of a seeded secret.
	maxSeededVersion = 4
	// seededWriteInterval is about the time in which the design load rewrites a path.
	seededWriteInterval register.Timestamp = 10_000_000_000
	// ballotDelay is the time from the birth of a command to its ballot.
	ballotDelay register.Timestamp = 1000
)

// newMap returns the same map on every machine.
func newMap(addresses []string, witnessHost string) (*placement.Map, error) {
	sites := topology.GetReference().Sites
	groups := make([]placement.Group, len(sites)*groupsPerSite)
	for index := range groups {
		groups[index].Site = index / groupsPerSite
		for member := range placement.GroupSize {
			groups[index].Addresses[member] = absentAddress
		}
	}
	copy(groups[measuredGroup].Addresses[:], addresses)
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	if err != nil {
		return nil, err
	}
	return clusterMap, setWitnessAddresses(clusterMap, witnessHost)
}

// secret is a function of its index, so each machine can seed its own members and
// a reader can verify any share.
type secret struct {
	index     int
	primaries [placement.StripeCount]placement.GroupID
	path      string
	key       placement.KeyID
	stripe    int
	positions placement.Positions
	// versionCount is the number of its stored versions.
	versionCount int
}

// getSecret returns the secret at index, which has a stripe in the measured group. Its path has
// about 54 bytes, of which 24 differ from its neighbours'.
func (g *group) getSecret(index int) *secret {
	s, clusterMap := &secret{index: index, versionCount: g.VersionCount}, g.clusterMap
	random := rand.NewPCG(uint64(index), 0)
	prefix := fmt.Appendf(make([]byte, 0, 64), "tenants/%05d/users/%016x/keys/recovery-", index%50_000, random.Uint64())
	for attempt, isPrimary := int64(0), false; !isPrimary; attempt++ {
		s.path = string(strconv.AppendInt(prefix, attempt, 10))
		s.key = clusterMap.HashPath(s.path)
		s.primaries = clusterMap.GetPrimaries(s.key)
		s.stripe, isPrimary = clusterMap.FindStripe(s.key, measuredGroup)
	}
	s.positions = placement.GetPositions(s.key, measuredGroup)
	return s
}

// getSeed returns the source of the write ID, the size and the coefficients of one version.
func (s *secret) getSeed(version uint64) [sha256.Size]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(s.key[:], version))
}

func (s *secret) getWriteID(version uint64) sharing.WriteID {
	seed := s.getSeed(version)
	return sharing.WriteID(seed[:])
}

func (s *secret) computeSplit(version uint64) (*sharing.Split, error) {
	random := rand.NewChaCha8(s.getSeed(version))
	value := make([]byte, writerkey.Overhead+workload.ReferenceSizes.DrawSize(rand.New(random)))
	return sharing.SplitSecret(random, s.path, s.getWriteID(version), value)
}

// getItem returns one slot of split, the items of value.
func (s *secret) getItem(value *register.Value, split *sharing.Split, slot sharing.Slot) register.Item {
	return register.Item{
		ItemHeader: register.ItemHeader{
			Key: s.key, WriteID: value.WriteID, Birth: value.CreatedAt, Stripe: uint8(s.stripe), Slot: slot,
		},
		Digests: split.Digests[s.stripe], Data: split.Items[s.stripe][slot],
	}
}

// getNextProposal returns the unsigned proposal of a put onto the homes, born at birth.
func (s *secret) getNextProposal(state register.State, birth register.Timestamp) register.Proposal {
	seed := s.getSeed(state.Version + 1)
	state.Apply(&register.Command{
		Kind: register.CommandPut, WriteID: s.getWriteID(state.Version + 1), Birth: birth, IssuedAt: birth,
		Locations: register.GetHomeLocations(s.primaries),
		Policy:    register.Policy{MaxVersions: uint8(s.versionCount), Retention: register.MaxRetention},
	})
	// A stable version beyond the limit would make the number of items unpredictable.
	state.Retained = state.Retained[:min(len(state.Retained), s.versionCount-1)]
	proposer := binary.BigEndian.Uint64(seed[len(sharing.WriteID{}):])
	return register.Proposal{Ballot: register.Ballot{Time: birth + ballotDelay, Proposer: proposer}, State: state}
}

// getSeededProposal returns the unsigned proposal after 1 to maxSeededVersion writes, and one for each retained version.
func (s *secret) getSeededProposal() (proposal register.Proposal) {
	for writeIndex := range register.Timestamp(s.versionCount + s.index%maxSeededVersion) {
		birth := seedTime + writeIndex*seededWriteInterval + register.Timestamp(s.index)
		proposal = s.getNextProposal(proposal.State, birth)
	}
	return proposal
}
