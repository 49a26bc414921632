package audit

import (
	"crypto/subtle"
	"strings"
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// spareMember receives no item from storeWrite.
const spareMember = 7

func TestCorrectHistoryIsProved(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeWrite()
	f.storeWrite()
	f.logRepair(f.createRepair(id, f.getNode(1, spareMember)))
	// An incomplete sum reveals nothing, also to a node that holds another slot.
	f.logPayloads(f.createRepair(id, f.getNode(1, 5))[:2]...)
	for slot := range 2 {
		f.logPayloads(f.createRebuild(id, slot)...)
	}
	// A new incarnation is a new machine, which may receive another slot.
	f.replaceNode(f.getNode(2, 6))
	f.promiseEpoch(2, placement.AllMembers.Remove(9))
	f.installEpoch(2, placement.AllMembers.Remove(9))
	f.promiseEpoch(2, placement.AllMembers)
	f.installEpoch(2, placement.AllMembers)
	f.logRepair(f.createRepair(id, f.getNode(2, 6)))
	f.logSend(f.createItem(id, 3, 0, f.getNode(3, spareMember)))
	read := f.createItem(id, 0, 0, testClient)
	read.sender, read.Purpose = f.getNode(0, 0), msglog.PurposeRead
	f.logSend(read)
	f.closeLogs()

	f.options.Path = testPath
	report := f.runAudit()
	checkReport(t, report, statuses{ClaimSecrecy: StatusProved, ClaimLogIntegrity: StatusProved})
	expected := HistoryCounts{WriteCount: 2, ItemCount: 57, ContributionCount: 24, UnreceivedCount: 1, RepairCount: 2, EpochCount: 7, MergeCount: 1}
	if worst := report.Worst; report.History != expected || worst.Node.Rank != 1 || worst.Group.Rank != 4 || worst.Site.Rank != 4 {
		t.Errorf("history = %+v and worst = %+v, expected %+v and ranks 1, 4 and 4", report.History, worst, expected)
	}
	for _, line := range []string{
		`store    stripe 3 slot 0 from client "test" to node 3/7 incarnation 1, without a receipt`,
		"* (stripe 1 slot 4) + 2 masks from node 1/4 incarnation 1 to node 1/7 incarnation 1",
		"sum      stripe 2 slot 0 stored by node 2/6 incarnation 2", `read     stripe 0 slot 0 from node 0/0 incarnation 1 to client "test"`,
	} {
		if !strings.Contains(report.FormatText(), line) {
			t.Errorf("the history of the path lacks %q:\n%s", line, report.FormatText())
		}
	}
	f.options.Path, f.options.maxLoadSize = "another path", 3000
	if report := f.runAudit(); report.History != expected || len(report.Writes) != 0 {
		t.Errorf("with divided shards and another path: history = %+v with %d explained writes, expected %+v and 0", report.History, len(report.Writes), expected)
	}
}

// setMasks gives each of payloads, which are one sum, the mask getMask(lower index, higher index) for each
// other helper. It omits a zero mask.
func setMasks(payloads []payload, getMask func(index, partnerIndex int) sharing.MaskID) []payload {
	for index := range payloads {
		form := &payloads[index].Form
		form.Partners, form.MaskSum = 0, sharing.MaskSum{}
		for partnerIndex := range payloads {
			if id := getMask(min(index, partnerIndex), max(index, partnerIndex)); partnerIndex != index && id != (sharing.MaskID{}) {
				form.AddMask(partnerIndex, id)
			}
		}
	}
	return payloads
}

func omitMask(_, _ int) sharing.MaskID { return sharing.MaskID{} }

// copyMasks has p use the masks of source, as a helper would that kept the transcript of source.
func (p *payload) copyMasks(source payload) {
	p.Partners, p.SpecDigest, p.MaskSum = source.Partners, source.SpecDigest, source.MaskSum
}

// seededLeak adds a defect to the logs of a stored write.
type seededLeak struct {
	name     string
	seedLeak func(*fixture, sharing.WriteID)
	violated []ClaimName
	// expectedRanks are the worst at a node, in a group and in a site, unless they are zero.
	expectedRanks [scopeCount]int
}

func listSeededLeaks() []seededLeak {
	return []seededLeak{
		{"unmasked repair", func(f *fixture, id sharing.WriteID) {
			f.logRepair(setMasks(f.createRepair(id, f.getNode(1, spareMember)), omitMask))
		}, []ClaimName{ClaimOneSlotPerNode}, [...]int{3, 4, 4}},
		{"one unmasked helper", func(f *fixture, id sharing.WriteID) {
			f.logRepair(setMasks(f.createRepair(id, f.getNode(1, spareMember)), func(index, _ int) sharing.MaskID {
				return sharing.MaskID{byte(index)}
			}))
		}, []ClaimName{ClaimOneSlotPerNode}, [...]int{2, 4, 4}},
		{"unmasked rebuild", func(f *fixture, id sharing.WriteID) {
			f.logPayloads(setMasks(f.createRebuild(id, 0), omitMask)...)
		}, []ClaimName{ClaimSecrecy, ClaimOneSlotPerNode, ClaimOneStripe}, [...]int{8, 8, 8}},
		{"masks known to the target's group", func(f *fixture, id sharing.WriteID) {
			term := f.createRebuild(id, 0)[1]
			term.Rebuild.Helpers[0].Node = f.getNode(0, 9).Node
			term.Partners, term.SpecDigest = 1, sharing.HashSpec(codec.Encode(&term.Rebuild))
			f.logPayloads(term)
		}, []ClaimName{ClaimOneStripe}, [...]int{1, 5, 5}},
		{"mask reused in one write", func(f *fixture, id sharing.WriteID) {
			first, second := f.createRepair(id, f.getNode(1, spareMember)), f.createRepair(id, f.getNode(1, spareMember))
			second[0].copyMasks(first[0])
			second[0].Coefficient++
			f.logRepair(first)
			f.logPayloads(second[0])
		}, []ClaimName{ClaimUniqueMasks, ClaimOneSlotPerNode}, [...]int{2, 4, 4}},
		{"mask reused in two writes", func(f *fixture, id sharing.WriteID) {
			first, second := f.createRepair(id, f.getNode(1, spareMember)), f.createRepair(f.storeWrite(), f.getNode(1, spareMember))
			for index := range second {
				second[index].copyMasks(first[index])
			}
			f.logRepair(first)
			f.logRepair(second)
		}, []ClaimName{ClaimUniqueMasks}, [...]int{1, 4, 4}},
		{"masks that do not depend on their transcript", func(f *fixture, id sharing.WriteID) {
			first, second := f.createRepair(id, f.getNode(1, spareMember)), f.createRepair(f.storeWrite(), f.getNode(1, spareMember))
			for index := range second {
				second[index].MaskSum = first[index].MaskSum
			}
			f.logRepair(first)
			f.logRepair(second)
		}, []ClaimName{ClaimUniqueMasks}, [...]int{1, 4, 4}},
		{"one mask for two pairs", func(f *fixture, id sharing.WriteID) {
			f.logRepair(setMasks(f.createRepair(id, f.getNode(1, spareMember)), func(index, _ int) sharing.MaskID {
				return sharing.MaskID{byte(1 + index)}
			}))
		}, []ClaimName{ClaimUniqueMasks}, [...]int{1, 4, 4}},
		{"masks that cancel in a part of a sum", func(f *fixture, id sharing.WriteID) {
			terms := f.createRebuild(id, 0)
			subtle.XORBytes(terms[2].MaskSum[:], terms[0].MaskSum[:], terms[1].MaskSum[:])
			f.logPayloads(terms...)
		}, []ClaimName{ClaimUniqueMasks}, [...]int{1, 4, 4}},
		{"two payloads under the masks of one sum", func(f *fixture, id sharing.WriteID) {
			contributions := f.createRepair(id, f.getNode(1, spareMember))
			f.logRepair(contributions)
			contributions[0].SetPayload([]byte{1})
			f.logPayloads(contributions[0])
		}, []ClaimName{ClaimUniqueMasks}, [...]int{1, 4, 4}},
		{"mask without a partner", func(f *fixture, id sharing.WriteID) {
			contributions := f.createRepair(id, f.getNode(1, spareMember))
			contributions[0].Partners ^= 1<<1 | 1<<7
			f.logPayloads(contributions[0])
		}, []ClaimName{ClaimUniqueMasks}, [...]int{1, 4, 4}},
		{"second stripe in another group of a site", func(f *fixture, id sharing.WriteID) {
			for slot := range placement.SharesPerStripe {
				f.logPayloads(f.createItem(id, 1, slot, f.getNode(4, slot)))
			}
		}, []ClaimName{ClaimSecrecy, ClaimOneStripe}, [...]int{1, 4, 8}},
		{"item of a second stripe without a receipt", func(f *fixture, id sharing.WriteID) {
			f.logSend(f.createItem(id, 2, 0, f.getNode(1, spareMember)))
		}, []ClaimName{ClaimOneStripe}, [...]int{1, 5, 5}},
		{"secret below rank 8", func(f *fixture, _ sharing.WriteID) {
			terms := f.createRebuild(f.storeWrite(), 0)
			for index, coefficient := range findSecretCoefficients(f.t) {
				terms[index].Coefficient, terms[index].receiver = coefficient, f.getNode(4, 0)
			}
			f.logPayloads(terms...)
		}, []ClaimName{ClaimSecrecy, ClaimOneSlotPerNode, ClaimOneStripe}, [...]int{1, 1, 5}},
		{"second slot by repair", func(f *fixture, id sharing.WriteID) {
			f.logRepair(f.createRepair(id, f.getNode(1, 5)))
		}, []ClaimName{ClaimOneSlotPerNode}, [...]int{2, 4, 4}},
		{"share labelled as a read for a node", func(f *fixture, id sharing.WriteID) {
			read := f.createItem(id, 1, 0, f.getNode(1, 1))
			read.sender, read.Purpose = f.getNode(1, 0), msglog.PurposeRead
			f.logSend(read)
		}, []ClaimName{ClaimOneSlotPerNode}, [...]int{2, 4, 4}},
		{"share for an operator", func(f *fixture, id sharing.WriteID) {
			read := f.createItem(id, 1, 0, party{Role: identity.RoleOperator})
			read.sender, read.Purpose = f.getNode(1, 0), msglog.PurposeRead
			f.logSend(read)
		}, []ClaimName{ClaimSecrecy}, [scopeCount]int{}},
		{"contribution to another site", func(f *fixture, id sharing.WriteID) {
			contribution := f.createRepair(id, f.getNode(1, spareMember))[0]
			contribution.receiver = f.getNode(2, spareMember)
			f.logPayloads(contribution)
		}, []ClaimName{ClaimRepairLocality}, [...]int{1, 4, 4}},
		{"repair message to another site", func(f *fixture, _ sharing.WriteID) {
			f.writers[f.getNode(1, 0)].AppendMessage(msglog.ReferenceNode(f.getNode(2, 0).Node), &msglog.Message{IsSent: true, Type: protocol.TypeInventory})
		}, []ClaimName{ClaimRepairLocality}, [scopeCount]int{}},
		{"contribution in a superseded epoch", func(f *fixture, id sharing.WriteID) {
			contributions := f.createRepair(id, f.getNode(1, spareMember))
			f.promiseEpoch(1, placement.AllMembers)
			f.installEpoch(1, placement.AllMembers)
			f.logPayloads(contributions[0])
		}, []ClaimName{ClaimRepairEpoch}, [scopeCount]int{}},
		{"sum stored after a promise", func(f *fixture, id sharing.WriteID) {
			contributions := f.createRepair(id, f.getNode(1, spareMember))
			f.logPayloads(contributions...)
			f.promiseEpoch(1, placement.AllMembers)
			f.logCommit(contributions[0], placement.AllMembers)
		}, []ClaimName{ClaimRepairEpoch}, [scopeCount]int{}},
		{"sum stored without reconfirmation", func(f *fixture, id sharing.WriteID) {
			contributions := f.createRepair(id, f.getNode(1, spareMember))
			f.logPayloads(contributions...)
			f.logCommit(contributions[0], placement.AllMembers.Remove(2))
		}, []ClaimName{ClaimRepairEpoch}, [scopeCount]int{}},
		{"repair in an epoch of 6", func(f *fixture, id sharing.WriteID) {
			const members = placement.MemberSet(0b0010011111)
			f.promiseEpoch(1, members)
			f.installEpoch(1, members)
			f.logRepair(f.createRepair(id, f.getNode(1, spareMember)))
		}, []ClaimName{ClaimRepairEpoch}, [scopeCount]int{}},
		{"repair before the installation", func(f *fixture, id sharing.WriteID) {
			f.promiseEpoch(1, placement.AllMembers)
			f.logRepair(f.createRepair(id, f.getNode(1, spareMember)))
			f.installEpoch(1, placement.AllMembers)
		}, []ClaimName{ClaimKeyConfirmation}, [scopeCount]int{}},
		{"merge with 9 confirmations", func(f *fixture, _ sharing.WriteID) {
			f.promiseEpoch(1, placement.AllMembers)
			f.installEpoch(1, placement.AllMembers.Remove(3))
		}, []ClaimName{ClaimKeyConfirmation}, [scopeCount]int{}},
		{"two keys in one epoch", func(f *fixture, _ sharing.WriteID) {
			f.promiseEpoch(1, placement.AllMembers)
			f.installKey(1, 0, placement.AllMembers, 1)
			f.installKey(1, 1, placement.AllMembers, 2)
		}, []ClaimName{ClaimKeyConfirmation}, [scopeCount]int{}},
		{"receipt without a send", func(f *fixture, id sharing.WriteID) {
			f.logReceipt(f.createItem(id, 1, 0, f.getNode(1, spareMember)))
		}, []ClaimName{ClaimMatching}, [scopeCount]int{}},
		{"receipt with other masks than its send", func(f *fixture, id sharing.WriteID) {
			contribution := f.createRepair(id, f.getNode(1, spareMember))[0]
			f.logReceipt(contribution)
			contribution.Partners = 1 << 1
			f.logSend(contribution)
		}, []ClaimName{ClaimMatching}, [scopeCount]int{}},
		{"other bytes under the name of an item", func(f *fixture, id sharing.WriteID) {
			mislabelled := f.createItem(id, 1, 0, f.getNode(1, 0))
			mislabelled.SetPayload([]byte{1})
			f.logPayloads(mislabelled)
		}, []ClaimName{ClaimMatching}, [scopeCount]int{}},
		{"sum without contributions", func(f *fixture, id sharing.WriteID) {
			f.logCommit(f.createRepair(id, f.getNode(1, spareMember))[0], placement.AllMembers)
		}, []ClaimName{ClaimMatching}, [scopeCount]int{}},
	}
}

func TestSeededLeakIsFound(t *testing.T) {
	t.Parallel()
	for _, test := range listSeededLeaks() {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			test.seedLeak(f, f.storeWrite())
			f.closeLogs()
			report, expected := f.runAudit(), statuses{}
			for _, name := range test.violated {
				expected[name] = StatusViolated
			}
			checkReport(t, report, expected)
			if ranks := [...]int{report.Worst.Node.Rank, report.Worst.Group.Rank, report.Worst.Site.Rank}; test.expectedRanks[0] != 0 && ranks != test.expectedRanks {
				t.Errorf("worst ranks = %v, expected %v", ranks, test.expectedRanks)
			}
		})
	}
}

// findSecretCoefficients returns the Lagrange weights at 0 of the shares of stripes 1 and 2.
func findSecretCoefficients(t testing.TB) (weights []uint16) {
	multiplyBytes := func(a, b byte) (product byte) {
		for ; b != 0; a, b = a<<1^a>>7*0x1d, b>>1 {
			product ^= a * (b & 1)
		}
		return product
	}
	points := []byte{0xeb, 0xcf, 0xc7, 0x24, 0xa8, 0x45, 0x9a, 0x0e}
	for _, point := range points {
		numerator, denominator := byte(1), byte(1)
		for _, other := range points {
			if other != point {
				numerator, denominator = multiplyBytes(numerator, other), multiplyBytes(denominator, point^other)
			}
		}
		for weight := range uint16(256) {
			if multiplyBytes(byte(weight), denominator) == numerator {
				weights = append(weights, weight)
			}
		}
	}
	if len(weights) != len(points) {
		t.Fatalf("found %d weights, expected %d", len(weights), len(points))
	}
	return weights
}
