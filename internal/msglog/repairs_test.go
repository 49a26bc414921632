package msglog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// listRepairRecords returns what a target logs for itemCount items. The epoch, the repair ID, the
// target and the helpers each change at another period.
func listRepairRecords(itemCount int) (records []Record) {
	for index := range itemCount {
		key, spec := placement.KeyID{1, byte(index)}, sharing.RepairSpec{
			Epoch: placement.Epoch{
				Number: uint64(1 + index/23),
				Nonce:  1<<63 + 5,
			},
			RepairID: [16]byte{byte(index / 11)},
			WriteID: sharing.WriteID{
				2,
				byte(index),
			},
			Stripe:     index % placement.StripeCount,
			TargetSlot: sharing.Slot(index / 7 % 7),
			Target:     sharing.Participant{Member: 9, Incarnation: placement.Incarnation(1 + index/5%2*300)},
		}
		for helper := range 3 {
			member := placement.MemberIndex(helper + index/3%4)
			spec.Helpers = append(spec.Helpers, sharing.Helper{
				Participant: sharing.Participant{Member: member, Incarnation: 1}, Slot: sharing.Slot(helper),
			})
		}
		for helper := range uint8(3) {
			records = append(records, Record{Kind: KindMaterial, Material: Material{
				Purpose: PurposeRepair, Peer: testNode, Key: key, WriteID: spec.WriteID, Stripe: uint8(spec.Stripe),
				Slot: sharing.Slot(helper), Repair: spec, Size: 216, Digest: Digest{helper},
				Form: sharing.Form{Coefficient: 0xbeef, Masks: []sharing.Mask{
					{
						Partner: (helper + 1) % 3,
						ID:      sharing.MaskID{1},
					},
					{Partner: (helper + 2) % 3, ID: sharing.MaskID{2}},
				}},
			}})
		}
		commit := RepairCommit{Key: key, Spec: spec, Confirmed: placement.AllMembers, Digest: Digest{6}}
		records = append(records, Record{Kind: KindRepairCommit, RepairCommit: commit})
	}
	return records
}

func createRepairSegment(t *testing.T, records []Record) []byte {
	options := newOptions(t)
	w := openWriter(t, options)
	appendRecords(t, w, records[:len(records)/2+1])
	require.NoError(t, w.Sync(t.Context()))
	appendRecords(t, w, records[len(records)/2+1:])
	require.NoError(t, w.Close())
	content, err := os.ReadFile(listSegments(t, options.Directory)[0].File)
	require.NoError(t, err)
	return content
}

// The vector fixes format 3. A change that breaks it needs a new magic.
func TestFormat3ShortensRepairRecords(t *testing.T) {
	const itemCount, maxBytesPerItem = 30, 310
	vector, err := os.ReadFile(filepath.Join("testdata", "format3.bin"))
	require.NoError(t, err)
	expected := listRepairRecords(itemCount)
	content := createRepairSegment(t, expected)
	for _, content := range [][]byte{vector, content} {
		parsed, err := parseSegment(content)
		require.NoError(t, err)
		require.Equal(t, expected, parsed.records)
	}
	require.Less(t, len(createRepairSegment(t, listRepairRecords(2*itemCount)))-len(content), itemCount*maxBytesPerItem)
}
