package msglog

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// The vector fixes format 3. A change that breaks it needs a new magic.
func TestFormat3HasAnnouncementsKeyClassesAndSequences(t *testing.T) {
	material := Material{
		Peer: testOperator, Key: testKey, KeyClass: KeyClassOther, Stripe: 3, Slot: 6, Sequence: 300, Form: sharing.Form{Coefficient: 1},
	}
	life := Record{Kind: KindAnnouncedLife, Sender: identity.Peer{Role: identity.RoleNode, Incarnation: 2}, AnnouncedChain: ChainID{5}}
	epoch := Record{Kind: KindAnnouncedEpoch, AnnouncedEpoch: EpochAnnouncement{Group: 4, Epoch: testEpoch}}
	options := newOptions(t)
	w := openWriter(t, options)
	require.NoError(t, w.AppendMaterial(&material))
	w.AppendAnnouncedLife(life.Sender, &LifeAnnouncement{Chain: life.AnnouncedChain})
	w.AppendAnnouncedEpoch(&epoch.AnnouncedEpoch)
	require.NoError(t, w.Close())
	for _, file := range []string{listSegments(t, options.Directory)[0].File, filepath.Join("testdata", "format3.bin")} {
		content, err := os.ReadFile(file)
		require.NoError(t, err)
		parsed, err := parseSegment(content)
		require.NoError(t, err)
		require.Equal(t, []Record{{Kind: KindMaterial, Material: material}, life, epoch}, parsed.records)
	}
}

func TestFormat4HasRemovals(t *testing.T) {
	options := newOptions(t)
	w := openWriter(t, options)
	w.AppendRemoval()
	require.NoError(t, w.Close())
	vector := filepath.Join("testdata", "format4.bin")
	for _, file := range []string{listSegments(t, options.Directory)[0].File, vector} {
		content, err := os.ReadFile(file)
		require.NoError(t, err)
		parsed, err := parseSegment(content)
		require.NoError(t, err)
		require.Equal(t, []Record{{Kind: KindRemoval}}, parsed.records)
	}
}

// The vector fixes format 5.
func TestFormat5HasShortContributionsAndCommits(t *testing.T) {
	content, err := os.ReadFile(filepath.Join("testdata", "format5.bin"))
	require.NoError(t, err)
	parsed, err := parseSegment(content)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat(listSampleRecords(), 2), parsed.records)
}

func TestContributionInheritsFieldsOnlyIfTheyAreEqual(t *testing.T) {
	samples := listSampleRecords()
	term, rebuildTerm, commit := samples[6], samples[7], samples[12]
	term.Material.WriteID = term.Material.Repair.WriteID
	records := []Record{term, term}
	for _, editTerm := range []func(*Material){
		func(m *Material) { m.Size++ },
		func(m *Material) { m.SpecDigest[3]++ },
		func(m *Material) { m.WriteID[15]++ },
		func(m *Material) { m.Repair.WriteID[15]++ },
		func(m *Material) { m.Repair.RepairID[15]++ },
		func(m *Material) { m.Repair.Epoch.Nonce++ },
		func(m *Material) { m.Repair.Stripe++ },
		func(m *Material) { m.Repair.Target.Incarnation = math.MaxUint32 },
		func(m *Material) { m.Repair.Helpers = m.Repair.Helpers[1:] },
	} {
		edited := term
		editTerm(&edited.Material)
		records = append(records, edited, term, commit, rebuildTerm, edited)
	}
	options := newOptions(t)
	w := openWriter(t, options)
	appendRecords(t, w, records)
	require.NoError(t, w.Close())
	content, err := os.ReadFile(listSegments(t, options.Directory)[0].File)
	require.NoError(t, err)
	parsed, err := parseSegment(content)
	require.NoError(t, err)
	require.Equal(t, records, parsed.records)

	var block blockEncoder
	block.appendMaterial(0, &term.Material)
	firstSize := len(block.data)
	block.appendMaterial(0, &term.Material)
	require.Equal(t, 23, len(block.data)-firstSize, "bytes of a further term of one sum")
}
