package accessquery

import (
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/audit/readlog"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	testPath = "accounts/42"
	// step exceeds matchMargin, and the age of a segment.
	step               = time.Minute
	checkpointInterval = msglog.DefaultCheckpointInterval
	segmentAge         = 40 * time.Second
)

// fixture has the message logs of two groups, which hold 8 shares of each secret.
type fixture struct {
	t           *testing.T
	directory   string
	clusterMap  *placement.Map
	authority   *identity.Authority
	authorities *x509.CertPool
	credentials map[placement.NodeID]*identity.Credentials
	writers     map[placement.NodeID]*msglog.Writer
	startedAt   time.Time
	// flushDelay stalls the writers after their next flush, in nanoseconds.
	flushDelay atomic.Int64
	// clockOffset is added to the times in the logs of the nodes, in nanoseconds.
	clockOffset atomic.Int64
}

func runWithLogs(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		authority, err := identity.NewAuthority()
		require.NoError(t, err)
		f := &fixture{
			t: t, authority: authority, directory: t.TempDir(), startedAt: time.Now(),
			clusterMap:  &placement.Map{Salt: make([]byte, placement.SaltSize), Groups: make([]placement.Group, 2)},
			credentials: map[placement.NodeID]*identity.Credentials{}, writers: map[placement.NodeID]*msglog.Writer{},
		}
		for node := range f.clusterMap.AllNodes() {
			peer := identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 1}
			f.credentials[node], err = authority.Issue(peer)
			require.NoError(t, err)
			f.authorities = f.credentials[node].GetAuthorities()
			f.startNode(node)
		}
		defer f.stopNodes()
		test(t, f)
	})
}

func (f *fixture) getNodeDirectory(node placement.NodeID) string {
	return filepath.Join(f.directory, "logs", fmt.Sprint(node.Group, "-", node.Member))
}

func (f *fixture) startNode(node placement.NodeID) {
	writer, err := msglog.Open(msglog.Options{
		Directory: f.getNodeDirectory(node), Credentials: f.credentials[node], LinksPredecessor: true,
		SegmentAge: segmentAge,
		OnFlush:    func() { time.Sleep(time.Duration(f.flushDelay.Load())) },
		Clock:      func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) },
		Logger:     slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	f.writers[node] = writer
}

func (f *fixture) stopNodes() {
	for node, writer := range f.writers {
		require.NoError(f.t, writer.Close())
		delete(f.writers, node)
	}
}

// listHolders returns the nodes that send the shares of each read.
func listHolders() (holders []placement.NodeID) {
	for index := range placement.ShareThreshold {
		group, member := placement.GroupID(index%2), placement.MemberIndex(index/2)
		holders = append(holders, placement.NodeID{Group: group, Member: member})
	}
	return holders
}

func (f *fixture) sendShares(readerName, path string) {
	for _, node := range listHolders() {
		reader := identity.Peer{Role: identity.RoleClient, Name: readerName}
		share := &register.Share{Digest: new(sharing.Digest)}
		f.writers[node].AppendSentShare(reader, f.clusterMap.HashPath(path), msglog.KeyClassOther, share)
	}
}

func (f *fixture) sendTerm() {
	require.NoError(f.t, f.writers[placement.NodeID{}].AppendMaterial(&msglog.Material{
		Purpose: msglog.PurposeReadTerm, IsSent: true, Key: f.clusterMap.HashPath(testPath),
		ReaderRole: identity.RoleClient, Peer: identity.Peer{Role: identity.RoleNode},
		Form: sharing.Form{Coefficient: 1},
	}))
}

// logRequest writes a file with one record of a read of testPath to the access log of the gateway.
func (f *fixture) logRequest(tokenName, outcome string) {
	log, err := accesslog.Open(filepath.Join(f.directory, "access"), 0, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	record := &accesslog.Record{
		Time: time.Now().UTC(), Request: fmt.Sprint(time.Now(), tokenName), RemoteAddress: "192.0.2.1:50000",
		TokenName: tokenName, Operation: "read", Path: testPath, Outcome: outcome,
	}
	if outcome == "started" {
		record.Gateway = "gateway-0"
	}
	require.NoError(f.t, log.Append(record))
	require.NoError(f.t, log.Close())
}

func (f *fixture) readThroughGateway(tokenName string) {
	f.sendShares("gateway-0", testPath)
	f.logRequest(tokenName, "started")
	f.logRequest(tokenName, "success")
}

func (f *fixture) getAccessFile(number int64) string {
	return accesslog.File{Directory: filepath.Join(f.directory, "access"), Number: number}.String()
}

// pruneSegments moves all segments but the last of each node to the read log, as a collector does.
func (f *fixture) pruneSegments() {
	synctest.Wait()
	var files []string
	for node := range f.clusterMap.AllNodes() {
		segments, err := msglog.ListSegments(f.getNodeDirectory(node))
		require.NoError(f.t, err)
		for _, segment := range segments[:len(segments)-1] {
			files = append(files, segment.File)
		}
	}
	require.NotEmpty(f.t, files)
	writer := readlog.Writer{Directory: filepath.Join(f.directory, readlog.DirectoryName)}
	require.NoError(f.t, writer.AddSegments(f.t.Context(), files))
	for _, file := range files {
		require.NoError(f.t, os.Remove(file))
	}
}

// declareLosses signs a loss for each node. since may be zero.
func (f *fixture) declareLosses(since time.Time) {
	operator, err := f.authority.Issue(identity.Peer{Role: identity.RoleOperator, Name: "operator"})
	require.NoError(f.t, err)
	for node := range f.clusterMap.AllNodes() {
		_, err := audit.Declare(audit.Declaration{
			Subject: identity.Peer{Role: identity.RoleNode, Node: node}, IsLoss: true, Since: since,
			Operator: operator, OutputDirectory: filepath.Join(f.directory, "statements"),
		})
		require.NoError(f.t, err)
	}
}

// runAuditRound saves a collector's state for the present map, without any log.
func (f *fixture) runAuditRound() {
	state, err := audit.OpenContinuous(filepath.Join(f.directory, msglog.AuditStateDirectoryName))
	require.NoError(f.t, err)
	_, err = state.RunRound(f.t.Context(), audit.Options{
		Map: f.clusterMap, Authorities: f.authorities, LogDirectories: []string{f.t.TempDir()},
	})
	require.NoError(f.t, err)
	require.NoError(f.t, state.Close())
}

func (f *fixture) getOptions(since time.Time) Options {
	return Options{
		Path: testPath, Since: since, Until: time.Now(), Map: f.clusterMap, Authorities: f.authorities,
		Directories: []string{f.directory},
	}
}

// runQuery asks for the time from since to now.
func (f *fixture) runQuery(since time.Time) *Report {
	options := f.getOptions(since)
	time.Sleep(checkpointInterval + time.Second)
	synctest.Wait()
	report, err := RunQuery(f.t.Context(), options)
	require.NoError(f.t, err)
	return report
}

func (f *fixture) requireGap(since time.Time, expectedText string) {
	f.t.Helper()
	require.Contains(f.t, fmt.Sprint(f.runQuery(since).Gaps), expectedText)
}

func listReaders(report *Report) (names []string) {
	for _, requests := range report.Requests {
		names = append(names, fmt.Sprint(requests.TokenName, " ", requests.Outcome, " ", requests.Count))
	}
	for _, recipient := range report.Recipients {
		names = append(names, fmt.Sprint(recipient.Name, " ", recipient.NodeCount))
	}
	return names
}
