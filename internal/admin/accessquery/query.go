// Package accessquery answers who has read a secret, from the access logs of gateways and the logs of the nodes.
// It reports each gap in that evidence. docs/guide/access.md states what it can miss.
package accessquery

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/audit/readlog"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// matchMargin bounds the time between a node's record of a share and the record of the request that has caused
	// it. It covers the longest request of a gateway, and some clock skew.
	matchMargin = 45 * time.Second
	// recordDelay bounds the time by which the time of a [readlog.Read] is late while the node's disk is prompt.
	recordDelay = 2 * time.Second
	// maxRecordDelay bounds that time for each read in a covered interval. The read may have awaited its segment
	// and its block, and its time is rounded up.
	maxRecordDelay = recordDelay + readlog.MaxBlockInterval + time.Second
	// maxClockSkew is the largest between a node and a gateway that causes no gap.
	maxClockSkew = 5 * time.Second
	// maxShareLag bounds the time by which the record of a share follows that of the outcome of its request.
	maxShareLag = recordDelay + maxClockSkew
	// gatewayPrefix starts the name of each certificate that `init` issues to a gateway.
	gatewayPrefix = "gateway-"
)

// Options select the secret, the period and the evidence.
type Options struct {
	Path         string
	Since, Until time.Time
	Map          *placement.Map
	Authorities  *x509.CertPool
	// Directories are searched, with their subdirectories, for access logs, message logs and read logs.
	Directories []string
}

// Period holds the first and the last time of something.
type Period struct {
	First time.Time `json:"first_time"`
	Last  time.Time `json:"last_time"`
}

func (p *Period) addTime(added time.Time) {
	if p.First.IsZero() || added.Before(p.First) {
		p.First = added
	}
	if added.After(p.Last) {
		p.Last = added
	}
}

// Requester is a token at one address, or a bulk command, with one outcome.
type Requester struct {
	TokenName string `json:"token_name,omitempty"`
	Accessor  string `json:"accessor,omitempty"`
	// Address has no port.
	Address     string `json:"address,omitempty"`
	Command     string `json:"command,omitempty"`
	User        string `json:"user,omitempty"`
	Certificate string `json:"certificate,omitempty"`
	Outcome     string `json:"outcome"`
}

// Requests sums the records of one requester in the access logs.
type Requests struct {
	Requester
	Period
	Count int `json:"count"`
}

// Recipient is a certificate to which nodes have sent shares of the secret.
type Recipient struct {
	Role string `json:"role"`
	// Name is empty for the terms of degraded reads.
	Name       string `json:"name"`
	IsDegraded bool   `json:"is_degraded,omitempty"`
	Period
	// NodeCount is the number of nodes that have sent one. A read needs 8.
	NodeCount int `json:"node_count"`
}

// Report is the answer to a query.
type Report struct {
	Path       string      `json:"path"`
	Since      time.Time   `json:"since"`
	Until      time.Time   `json:"until"`
	Requests   []Requests  `json:"requests"`
	Recipients []Recipient `json:"recipients"`
	// Gaps is empty if the evidence is complete.
	Gaps []string `json:"gaps"`
}

func (r *Report) addGap(format string, arguments ...any) {
	r.Gaps = append(r.Gaps, fmt.Sprintf(format, arguments...))
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

// RunQuery returns an error only if it cannot search the directories. Unreadable evidence is a gap.
func RunQuery(ctx context.Context, options Options) (*Report, error) {
	report := &Report{
		Path: options.Path, Since: options.Since.UTC(), Until: options.Until.UTC(),
		Requests: []Requests{}, Recipients: []Recipient{}, Gaps: []string{},
	}
	evidence, err := readNodeEvidence(ctx, &options)
	if err != nil {
		return nil, err
	}
	files, err := msglog.ListFiles(options.Directories...)
	if err != nil {
		return nil, err
	}
	records := readAccessLogs(ctx, &options, files, report)
	report.addRequests(records)
	report.addRecipients(evidence.reads)
	report.checkGatewayReads(evidence.reads, records)
	evidence.checkCoverage(&options, report)
	return report, ctx.Err()
}

func (r *Report) includesRead(read *nodeRead) bool {
	return !read.Time.Before(r.Since) && !read.Time.After(r.Until.Add(maxRecordDelay))
}

func (r *Report) addRecipients(reads []nodeRead) {
	type total struct {
		Period
		nodes map[placement.NodeID]bool
	}
	totals := map[readlog.Reader]*total{}
	for _, read := range reads {
		if !r.includesRead(&read) {
			continue
		}
		if totals[read.Reader] == nil {
			totals[read.Reader] = &total{nodes: map[placement.NodeID]bool{}}
		}
		totals[read.Reader].addTime(read.Time)
		totals[read.Reader].nodes[read.node] = true
	}
	for reader, sum := range totals {
		r.Recipients = append(r.Recipients, Recipient{
			Role: reader.Role.String(), Name: reader.Name, IsDegraded: reader.IsDegraded,
			Period: sum.Period, NodeCount: len(sum.nodes),
		})
	}
	slices.SortFunc(r.Recipients, func(a, b Recipient) int {
		return cmp.Or(a.First.Compare(b.First), cmp.Compare(a.Name, b.Name))
	})
}

func hasTimeNear(sortedTimes []time.Time, target time.Time) bool {
	index, _ := slices.BinarySearchFunc(sortedTimes, target.Add(-matchMargin), time.Time.Compare)
	return index < len(sortedTimes) && !sortedTimes[index].After(target.Add(matchMargin))
}

// gatewayRequests holds the requests of one gateway that have reached the nodes.
type gatewayRequests struct {
	// periods runs from the start of each request to its outcome, and is sorted by the start.
	periods []Period
	// latestEnds holds for each index the latest end among the periods up to it.
	latestEnds []time.Time
	// lastRecordTime is that of the last record of any of them.
	lastRecordTime time.Time
}

// listGatewayRequests is indexed by the name of the gateway. A request without an outcome lasts matchMargin.
func listGatewayRequests(records []accesslog.Record) map[string]*gatewayRequests {
	starts, outcomeTimes := map[string]accesslog.Record{}, map[string]time.Time{}
	for _, record := range records {
		if record.Gateway != "" {
			starts[record.Request] = record
		} else {
			outcomeTimes[record.Request] = record.Time
		}
	}
	gateways := map[string]*gatewayRequests{}
	for request, start := range starts {
		if gateways[start.Gateway] == nil {
			gateways[start.Gateway] = new(gatewayRequests)
		}
		requests, endedAt := gateways[start.Gateway], outcomeTimes[request]
		requests.lastRecordTime = slices.MaxFunc([]time.Time{requests.lastRecordTime, start.Time, endedAt}, time.Time.Compare)
		requests.periods = append(requests.periods, Period{start.Time, cmp.Or(endedAt, start.Time.Add(matchMargin))})
	}
	for _, requests := range gateways {
		slices.SortFunc(requests.periods, func(a, b Period) int { return a.First.Compare(b.First) })
		var covered Period
		for _, period := range requests.periods {
			covered.addTime(period.Last)
			requests.latestEnds = append(requests.latestEnds, covered.Last)
		}
	}
	return gateways
}

// hasRequestFor reports whether a request can have caused a share at sentAt. A share after the last record shows
// that the log was copied too early. A nil r has no request.
func (r *gatewayRequests) hasRequestFor(sentAt time.Time) bool {
	if r == nil || sentAt.Sub(r.lastRecordTime) > maxShareLag {
		return false
	}
	startedCount := sort.Search(len(r.periods), func(index int) bool {
		return r.periods[index].First.After(sentAt.Add(maxClockSkew))
	})
	return startedCount > 0 && sentAt.Sub(r.latestEnds[startedCount-1]) <= maxShareLag
}

// checkGatewayReads reports the shares whose reader the evidence does not name: those for a gateway without a
// record of a request, and terms without a share for any named reader. records holds all operations on the path.
func (r *Report) checkGatewayReads(reads []nodeRead, records []accesslog.Record) {
	var namedTimes []time.Time
	for _, read := range reads {
		if !read.Reader.IsDegraded {
			namedTimes = append(namedTimes, read.Time)
		}
	}
	slices.SortFunc(namedTimes, time.Time.Compare)
	gateways, unexplained := listGatewayRequests(records), map[readlog.Reader]Period{}
	for _, read := range reads {
		requests := gateways[read.Reader.Name]
		isGateway := requests != nil || strings.HasPrefix(read.Reader.Name, gatewayPrefix)
		isUnexplained := read.Reader.IsDegraded && !hasTimeNear(namedTimes, read.Time) ||
			isGateway && !requests.hasRequestFor(read.Time)
		if period := unexplained[read.Reader]; isUnexplained && r.includesRead(&read) {
			period.addTime(read.Time)
			unexplained[read.Reader] = period
		}
	}
	gapCount := len(r.Gaps)
	for reader, period := range unexplained {
		first, last := formatTime(period.First), formatTime(period.Last)
		if reader.IsDegraded {
			r.addGap("from %s to %s, degraded reads have served a client that no node names", first, last)
		} else {
			r.addGap("from %s to %s, %s has received shares without a record in an access log: "+
				"its log is missing, or its key was used elsewhere", first, last, reader.Name)
		}
	}
	slices.Sort(r.Gaps[gapCount:])
}
