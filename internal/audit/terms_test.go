package audit

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// measureRecords returns the bytes of the saved state apart from the progress.
func (c *collector) measureRecords() (byteCount int) {
	iterator, err := c.continuous.database.NewIter(nil)
	require.NoError(c.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if keyPrefix(iterator.Key()[0]) != prefixProgress {
			byteCount += len(iterator.Key()) + len(iterator.Value())
		}
	}
	require.NoError(c.t, iterator.Close())
	return byteCount
}

// maxSumBytes bounds the growth of the state for each item that a sum has restored.
const maxSumBytes = 30

func TestStateDoesNotGrowWithSums(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "rebuilds with late copies of the sends", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		c.runSteps(stepDuration)
		initialBytes := c.measureRecords()
		for range 3 {
			var terms []payload
			for index := range 3 * placement.SlotsPerStripe {
				terms = append(terms, c.createRebuild(id, index%placement.SlotsPerStripe)...)
			}
			c.logPayloads(terms...)
			c.runSteps(stepDuration)
			for _, term := range terms {
				c.logSend(term)
			}
			report := c.runSteps(stepDuration)
			checkReport(t, report, proved)
			require.Zero(t, report.History.UnreceivedCount)
			require.LessOrEqual(t, c.measureRecords(), initialBytes+placement.SlotsPerStripe*maxSumBytes)
		}
	})
	runWithCollector(t, "rebuilds from surviving shares of the same stripe", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		c.runSteps(stepDuration)
		initialBytes := c.measureRecords()
		for range 3 {
			spec := c.createRebuild(id, 0)[0].Rebuild
			spec.Helpers[0] = sharing.Holder{Node: c.getNode(0, 1).Node, Incarnation: 1, Slot: 1}
			c.logPayloads(c.createRebuildTerms(spec)...)
			report := c.runSteps(stepDuration)
			checkReport(t, report, proved)
			require.Equal(t, placement.SharesPerStripe, report.Worst.Site.Rank)
			require.LessOrEqual(t, c.measureRecords(), initialBytes+maxSumBytes)
		}
	})
	runWithCollector(t, "failed and repeated repairs, whose ends arrive in any order", func(t *testing.T, c *collector) {
		id, target := c.storeWrite(), c.getNode(1, spareMember)
		c.runSteps(stepDuration)
		initialBytes := c.measureRecords()
		c.logPayloads(c.createRepair(id, target)[:2]...)
		c.logRepair(c.createRepair(id, target))
		for _, delayed := range []party{target, c.getNode(1, 2)} {
			c.runSteps(stepDuration)
			c.logRepair(c.createRepair(id, target))
			c.isDelayed[delayed.getSubject()] = true
			c.runSteps(stepDuration)
			clear(c.isDelayed)
		}
		checkReport(t, c.settleAudit(), proved)
		require.LessOrEqual(t, c.measureRecords(), initialBytes+maxSumBytes)
	})
	runWithCollector(t, "one write outlives many replacements of a holder", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		var lateTerm payload
		measureAfterDeaths := func(deathCount int) int {
			for range deathCount {
				c.runSteps(stepDuration)
				dead := c.getNode(1, 0)
				c.killNode(dead)
				terms := c.createRepair(id, c.startReplacement(dead))
				if c.logRepair(terms); lateTerm.Size == 0 {
					lateTerm = terms[0]
				}
			}
			checkReport(t, c.runSteps(stepDuration), reconstructed)
			return c.measureRecords()
		}
		require.InDelta(t, measureAfterDeaths(8), measureAfterDeaths(3), maxSumBytes/3)

		// The first replacement is sent a second item.
		lateTerm.Purpose, lateTerm.IsSent, lateTerm.Peer = msglog.PurposeReturn, true, lateTerm.receiver.getPeer()
		lateTerm.SetPayload(nil)
		require.NoError(t, c.writers[lateTerm.sender].AppendMaterial(&lateTerm.Material))
		checkReport(t, c.runSteps(stepDuration), statuses{ClaimOneSlotPerNode: StatusGap})
	})
}

func TestLateClientLogIsProvedAfterManyReplacementsOfAHolder(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "the send names a retired incarnation", func(t *testing.T, c *collector) {
		c.isDelayed[testClient] = true
		id := c.storeWrite()
		for range 8 {
			c.runSteps(stepDuration)
			dead := c.getNode(1, 0)
			c.killNode(dead)
			c.logRepair(c.createRepair(id, c.startReplacement(dead)))
		}
		c.runSteps(stepDuration)
		clear(c.isDelayed)
		checkReport(t, c.settleAudit(), reconstructed)
	})
}

func TestRepeatedReceiptOfAnEarlierSumIsProved(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "both sends precede the second receipt by a round", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		terms := slices.Concat(c.createRebuild(id, 0), c.createRebuild(id, 0), c.createRebuild(id, 0))
		c.logPayloads(terms...)
		for _, term := range terms {
			c.logSend(term)
		}
		c.runSteps(stepDuration)
		for _, term := range terms {
			c.logReceipt(term)
		}
		checkReport(t, c.settleAudit(), proved)
	})
}

func TestTermIsComparedWithSettledSums(t *testing.T) {
	t.Parallel()
	violated := statuses{ClaimUniqueMasks: StatusViolated}
	for name, test := range map[string]struct {
		editTerm func(term *payload, earlier payload)
		expected statuses
	}{
		"retransmission": {func(*payload, payload) {}, proved},
		"another payload": {func(term *payload, _ payload) {
			// The state keeps only 8 bits of this digest, which one in 256 other payloads shares.
			for original, content := term.Digest[0], byte(1); term.Digest[0] == original; content++ {
				term.SetPayload([]byte{content})
			}
		}, violated},
		"another coefficient": {func(term *payload, _ payload) { term.Coefficient++ }, violated},
		"another item": {func(term *payload, _ payload) { term.Slot++ },
			statuses{ClaimUniqueMasks: StatusViolated, ClaimOneSlotPerNode: StatusViolated}},
		"another coefficient in an earlier sum": {func(term *payload, earlier payload) {
			*term = earlier
			term.Coefficient++
		}, statuses{ClaimOneSlotPerNode: StatusGap, ClaimOneStripe: StatusGap}},
	} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			id := c.storeWrite()
			earlier, last := c.createRebuild(id, 0), c.createRebuild(id, 0)
			for _, terms := range [][]payload{earlier, last} {
				c.logPayloads(terms...)
				checkReport(t, c.runSteps(stepDuration), proved)
			}
			c.reopenState()
			test.editTerm(&last[0], earlier[0])
			c.logSend(last[0])
			checkReport(t, c.settleAudit(), test.expected)
		})
	}
}

// format5Term is the encoding of a contribution in a state of format 5.
type format5Term struct {
	transfer
	maskIDs []sharing.MaskID
}

func (t *format5Term) Code(c *codec.Codec) {
	t.item.Code(c)
	t.key.Code(c)
	t.codeExchange(c)
	c.Array(t.specDigest[:])
	codec.Uint(c, &t.coefficient)
	codec.Uint(c, &t.partnerCount)
	for index, partner := range t.listPartners() {
		c.Array(t.maskIDs[index][:])
		new(partner.getParty()).Code(c)
	}
}

func TestFormat5StateLosesItsMaskRecordsAndKeepsItsTerms(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "receipt that awaits its send", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		terms := c.createRepair(id, c.getNode(1, spareMember))
		c.logReceipt(terms[0])
		c.runSteps(stepDuration)
		database, key := c.continuous.database, slices.Concat([]byte{byte(prefixWrite)}, id[:])
		value, closer, err := database.Get(key)
		require.NoError(t, err)
		var record writeRecord
		require.NoError(t, codec.Decode(slices.Clone(value), &record))
		require.NoError(t, closer.Close())
		saved := format5Term{maskIDs: make([]sharing.MaskID, 2)}
		require.NoError(t, fact(record.facts).decodeBody((*termFact)(&saved.transfer)))
		copy(saved.maskIDs[1][:], saved.maskSum[:])
		record.facts = appendFact(nil, factKey(id), kindTransfer, &saved)
		require.NoError(t, database.Set(key, codec.Encode(&record), pebble.NoSync))
		require.NoError(t, database.Set([]byte{byte(prefixMask), 1}, nil, pebble.NoSync))
		var previous progress
		_, err = loadProgress(database, &previous)
		require.NoError(t, err)
		previous.FormatVersion = lastMaskRecordVersion
		require.NoError(t, (&transaction{database: database, batch: database.NewBatch()}).commitChanges(&previous))

		c.logSend(terms[0])
		c.logPayloads(terms[1:]...)
		c.logCommit(terms[0], placement.AllMembers)
		report := c.settleAudit()
		checkReport(t, report, proved)
		require.EqualValues(t, len(terms), report.History.ContributionCount)
		require.Zero(t, c.countKeys(prefixMask)+c.countKeys(prefixAwaited))
	})
}
