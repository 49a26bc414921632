package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// pathQuery collects the reads of [Options.Path], which are not facts of any write.
type pathQuery struct {
	key   placement.KeyID
	mutex sync.Mutex
	reads []pathRead
}

type pathRead struct {
	material msglog.Material
	transfer transfer
}

// newPathQuery returns nil without a path.
func newPathQuery(options *Options) *pathQuery {
	if options.Path == "" || options.Map == nil {
		return nil
	}
	return &pathQuery{key: options.Map.HashPath(options.Path)}
}

func (q *pathQuery) addRead(material *msglog.Material, t *transfer) {
	if q != nil && material.MatchesKey(q.key) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.reads = append(q.reads, pathRead{*material, *t})
	}
}

var purposeDescriptions = map[msglog.Purpose]string{
	msglog.PurposeStore: "store", msglog.PurposeReturn: "return", msglog.PurposeRepair: "repair",
	msglog.PurposeRebuild: "rebuild", msglog.PurposeRead: "read", msglog.PurposeRefresh: "delta",
	purposeNextRefresh: "refresh",
}

func (i item) getName() string { return fmt.Sprintf("stripe %d slot %d", i.stripe, i.slot) }

func (t *transfer) getEvent() Event {
	form := t.getName()
	if t.purpose.IsContribution() {
		form = fmt.Sprintf("%#04x * (%s) + %d masks", t.coefficient, form, t.partnerCount)
	}
	description := fmt.Sprintf("%-7s  %s from %v to %v", purposeDescriptions[t.purpose], form, t.sender, t.receiver)
	if t.receiver.isNode() && !t.evidence.containsAll(evidenceReceived) {
		description += ", without a receipt"
	}
	return Event{getTime(t.unixMicroseconds), description}
}

// listEvents describes how the node of held obtained its item. Only the client's sends have a time.
func (w *write) listEvents(held *holding) (events []Event) {
	if held.flags.containsAll(sentByClient) && w.sentAt != 0 {
		sent := transfer{item: held.item, sender: w.client, receiver: held.holder, unixMicroseconds: w.sentAt}
		if held.flags.containsAll(hasDeltaDigest) {
			sent.purpose = msglog.PurposeRefresh
		}
		if !held.flags.containsAll(lacksReceipt) {
			sent.evidence = evidenceReceived
		}
		events = append(events, sent.getEvent())
	}
	if held.flags.containsAll(sentByNode) {
		events = append(events, Event{Description: fmt.Sprintf("return   %v to %v", held.getName(), held.holder)})
	}
	if held.flags.containsAll(hasSum) {
		events = append(events, Event{Description: fmt.Sprintf("sum      %v stored by %v", held.getName(),
			held.holder)})
	}
	if len(events) == 0 {
		events = append(events, Event{Description: fmt.Sprintf("store    %v at %v", held.getName(), held.holder)})
	}
	return events
}

func (e *evaluator) explainWrite(worst Exposures) {
	w := &e.write
	var events []Event
	for index := range e.path.reads {
		if read := &e.path.reads[index]; read.material.MatchesWrite(w.key, w.id) {
			events = append(events, read.transfer.getEvent())
		}
	}
	for index := range w.transfers {
		events = append(events, w.transfers[index].getEvent())
	}
	for index := range w.holdings {
		events = append(events, w.listEvents(&w.holdings[index])...)
	}
	for _, stored := range w.commits {
		description := fmt.Sprintf("sum      %v stored by %v", stored.getName(), stored.target)
		events = append(events, Event{getTime(stored.unixMicroseconds), description})
	}
	slices.SortFunc(events, func(a, b Event) int {
		// An event without a time follows the first send.
		sentAt := getTime(w.sentAt + 1)
		return cmp.Or(cmp.Or(a.Time, sentAt).Compare(cmp.Or(b.Time, sentAt)), cmp.Compare(a.Description, b.Description))
	})
	e.updateReport(func(report *Report) {
		report.Writes = append(report.Writes, WriteHistory{fmt.Sprintf("%x", w.id), worst, events})
	})
}
