package revocation

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// surveyTimeout bounds a survey that no majority answers.
	surveyTimeout = 10 * time.Second
	// maxClockLead is far below the day by which a certificate is valid before its issuance.
	maxClockLead = time.Hour
)

// Evidence is a verified certificate of a node.
type Evidence struct {
	Incarnation placement.Incarnation
	Certificate *x509.Certificate
}

// Survey holds what the other nodes know about the incarnations of one node.
type Survey struct {
	// MajorityCount is the smallest majority of the other nodes, of which AnswerCount have answered.
	AnswerCount, MajorityCount int
	// Evidence has one element for each of them that knows a replacement.
	Evidence []Evidence
	subject  placement.NodeID
	// unixSeconds has the wall time of each answer.
	unixSeconds []uint64
}

// SurveyNodes asks all nodes for their evidence about subject, after it has given them offered,
// a certificate in DER form or nil. A node keeps the first certificate of its highest
// incarnation, so a majority reports at most one key for each incarnation.
func SurveyNodes(ctx context.Context, pool *transport.Pool, clusterMap *placement.Map, subject placement.NodeID, offered []byte) Survey {
	request := newSubjectRequest(clusterMap, func(node placement.NodeID) bool { return node == subject })
	request.Certificate = offered
	survey := Survey{MajorityCount: len(request.Floors)/2 + 1, subject: subject}
	verifier := evidenceVerifier{authorities: pool.GetCredentials().GetAuthorities()}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for node := range clusterMap.AllNodes() {
		calls.Go(func() {
			var reply Reply
			if rpc.CallNode(ctx, pool, node, transport.PriorityClient, request, &reply) != nil || node == subject {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if evidence, isFound := verifier.verifyReply(&reply)[subject]; isFound {
				survey.Evidence = append(survey.Evidence, evidence)
			}
			survey.unixSeconds = append(survey.unixSeconds, reply.UnixSeconds)
			if survey.AnswerCount++; survey.AnswerCount == survey.MajorityCount {
				time.AfterFunc(PullInterval, cancel)
			}
		})
	}
	calls.Wait()
	return survey
}

// ListMembers returns the nodes of group.
func ListMembers(group placement.GroupID) (members []placement.NodeID) {
	for member := range placement.AllMembers.All() {
		members = append(members, placement.NodeID{Group: group, Member: member})
	}
	return members
}

// SurveyGroup returns, by member, the latest evidence that donors have about the nodes of group, and the number of
// donors that have answered.
func SurveyGroup(
	ctx context.Context, pool *transport.Pool, clusterMap *placement.Map, group placement.GroupID,
	donors []placement.NodeID,
) (latest [placement.GroupSize]Evidence, answerCount int) {
	request := newSubjectRequest(clusterMap, func(node placement.NodeID) bool { return node.Group == group })
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var mutex sync.Mutex
	var reported [placement.GroupSize][]Evidence
	verifier := evidenceVerifier{authorities: pool.GetCredentials().GetAuthorities()}
	rpc.RunAll(len(donors), func(index int) {
		var reply Reply
		if rpc.CallNode(ctx, pool, donors[index], transport.PriorityClient, request, &reply) != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		for node, evidence := range verifier.verifyReply(&reply) {
			if node.Group == group {
				reported[node.Member] = append(reported[node.Member], evidence)
			}
		}
		if answerCount++; answerCount == len(donors)/2+1 {
			time.AfterFunc(PullInterval, cancel)
		}
	})
	for member, evidence := range reported {
		latest[member] = FindLatestEvidence(evidence)
	}
	return latest, answerCount
}

// newSubjectRequest asks only for the evidence about the nodes that isSubject selects.
func newSubjectRequest(clusterMap *placement.Map, isSubject func(placement.NodeID) bool) *Request {
	request := new(Request)
	for node := range clusterMap.AllNodes() {
		if !isSubject(node) {
			request.Floors = append(request.Floors, Floor{Node: node, Incarnation: math.MaxUint32})
		}
	}
	return request
}

// evidenceVerifier verifies each certificate once, because most nodes report the same ones.
type evidenceVerifier struct {
	authorities *x509.CertPool
	verified    map[string]*x509.Certificate
}

// verifyReply returns the valid evidence in reply, by its node.
func (v *evidenceVerifier) verifyReply(reply *Reply) map[placement.NodeID]Evidence {
	if v.verified == nil {
		v.verified = map[string]*x509.Certificate{}
	}
	evidence := map[placement.NodeID]Evidence{}
	for _, encoded := range reply.Certificates {
		certificate := v.verified[string(encoded)]
		if certificate == nil {
			parsed, err := x509.ParseCertificate(encoded)
			if err != nil {
				continue
			}
			certificate = identity.GetOriginalCertificate(parsed)
			if _, err := identity.VerifyIssuer(v.authorities, certificate); err != nil {
				continue
			}
			v.verified[string(encoded)] = certificate
		}
		if peer, _ := identity.ParsePeer(certificate); peer.Role == identity.RoleNode { // VerifyIssuer has parsed it.
			evidence[peer.Node] = Evidence{Incarnation: peer.Incarnation, Certificate: certificate}
		}
	}
	return evidence
}

// FindLatestEvidence returns the most frequent key of the highest incarnation, or incarnation 0 if evidence is empty.
func FindLatestEvidence(evidence []Evidence) (latest Evidence) {
	type holderKey struct {
		incarnation placement.Incarnation
		key         PublicKey
	}
	counts, latestCount := map[holderKey]int{}, 0
	for _, known := range evidence {
		key := holderKey{known.Incarnation, GetPublicKey(known.Certificate)}
		counts[key]++
		if cmp.Or(cmp.Compare(known.Incarnation, latest.Incarnation), counts[key]-latestCount) > 0 {
			latest, latestCount = known, counts[key]
		}
	}
	return latest
}

// MajorityError reports that too few nodes have confirmed a step of a replacement.
type MajorityError struct {
	Subject                  placement.NodeID
	NodeCount, MajorityCount int
}

func (e *MajorityError) Error() string {
	return fmt.Sprintf("%d nodes confirmed the next incarnation of node %v, expected %d",
		e.NodeCount, e.Subject, e.MajorityCount)
}

// ConflictError reports that another key has the incarnation, or that a later one exists.
type ConflictError struct{ Latest Evidence }

func (e *ConflictError) Error() string {
	return fmt.Sprintf("another replacement has taken incarnation %d", e.Latest.Incarnation)
}

// CheckMajority returns a [MajorityError] unless a majority has answered s.
func (s *Survey) CheckMajority() error { return s.checkCount(s.AnswerCount) }

// CheckClock returns nil if the local clock is at most maxClockLead ahead of those of a majority.
//
// Invariant: a collector hands out no certificate without this check. One that starts in the future would replace
// the only valid certificate of its holder, and a site's collector and servers share their time source.
func (s *Survey) CheckClock() error {
	now, agreeingCount := time.Now(), 0
	for _, unixSeconds := range s.unixSeconds {
		if unixSeconds >= uint64(max(now.Add(-maxClockLead).Unix(), 0)) {
			agreeingCount++
		}
	}
	if agreeingCount < s.MajorityCount {
		return fmt.Errorf("%d of the %d nodes that answer have a clock at most %v behind this host's %s, expected %d",
			agreeingCount, s.AnswerCount, maxClockLead, now.UTC().Format(time.RFC3339), s.MajorityCount)
	}
	return nil
}

func (s *Survey) checkCount(nodeCount int) error {
	if nodeCount >= s.MajorityCount {
		return nil
	}
	return &MajorityError{Subject: s.subject, NodeCount: nodeCount, MajorityCount: s.MajorityCount}
}

// ReserveIncarnation revokes the earlier machines of subject. It returns nil once a majority of the other nodes
// holds the key of offered, which no other key of that incarnation can then achieve. Every replacement calls it
// before a machine receives the certificate. Its error is a [ConflictError] or a [MajorityError].
func ReserveIncarnation(
	ctx context.Context, pool *transport.Pool, clusterMap *placement.Map, subject placement.NodeID, offered Evidence,
) error {
	survey := SurveyNodes(ctx, pool, clusterMap, subject, offered.Certificate.Raw)
	others := slices.DeleteFunc(slices.Clone(survey.Evidence), func(known Evidence) bool {
		return known.Incarnation == offered.Incarnation &&
			GetPublicKey(known.Certificate) == GetPublicKey(offered.Certificate)
	})
	err, latest := survey.checkCount(len(survey.Evidence)-len(others)), FindLatestEvidence(others)
	if latest.Incarnation > offered.Incarnation || latest.Incarnation == offered.Incarnation && err != nil {
		return &ConflictError{Latest: latest}
	}
	return err
}
