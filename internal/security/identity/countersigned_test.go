package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func (f *renewalFixture) issueSnapshot(peer Peer) *Snapshot {
	credentials, err := f.authority.Issue(peer)
	require.NoError(f, err)
	return credentials.GetSnapshot()
}

func getKey(holder *Snapshot) ed25519.PublicKey { return holder.key.Public().(ed25519.PublicKey) }

// createJoinRequest returns a request for incarnation 2 of node 1/0.
func (f *renewalFixture) createJoinRequest(signer Peer, editOrder func(*JoinOrder)) *JoinRequest {
	token, machine := f.issueSnapshot(Peer{Role: RoleMonitor}), f.issueSnapshot(Peer{Role: RoleMonitor})
	order := JoinOrder{
		Node: placement.NodeID{Group: 1}, Incarnation: 2, TokenKey: TokenKey(getKey(token)),
		ExpiryUnixSeconds: uint64(time.Now().Add(time.Hour).Unix()),
	}
	editOrder(&order)
	order.SignOrder(f.issueSnapshot(signer))
	return NewJoinRequest(order, token.key, getKey(machine))
}

var testProvisioner = Peer{Role: RoleProvisioner, JoinRights: NewJoinRights([]placement.GroupID{1, 12}, 4)}

// Each case is what a collector with a stolen key could sign. The error is that of the verification.
func TestCollectorAloneCreatesNoIdentity(t *testing.T) {
	f, foreign := newRenewalFixture(t), newRenewalFixture(t)
	collector, node := f.issueSnapshot(Peer{Role: RoleCollector}), f.issueSnapshot(Peer{Role: RoleNode, Incarnation: 1})
	valid := f.createJoinRequest(testProvisioner, func(*JoinOrder) {})
	joined, err := collector.CertifyJoin(valid, nil)
	require.NoError(t, err)
	peer, err := node.VerifyPeer(joined, x509.ExtKeyUsageServerAuth)
	require.NoError(t, err)
	require.Equal(t, valid.Order.GetPeer(), peer)

	otherKey := *valid
	otherKey.MachineKey = [ed25519.PublicKeySize]byte(getKey(collector))
	for expected, request := range map[string]*JoinRequest{
		"invalid signature of its token": &otherKey,
		"but not node 2/0":               f.createJoinRequest(testProvisioner, func(o *JoinOrder) { o.Node.Group = 2 }),
		"expected at least 2":            f.createJoinRequest(testProvisioner, func(o *JoinOrder) { o.Incarnation = 1 }),
		"after the expiry":               f.createJoinRequest(testProvisioner, func(o *JoinOrder) { o.ExpiryUnixSeconds = 1 }),
		"expected the role provisioner":  f.createJoinRequest(Peer{Role: RoleCollector}, func(*JoinOrder) {}),
		"unknown authority":              foreign.createJoinRequest(testProvisioner, func(*JoinOrder) {}),
	} {
		_, err := collector.CertifyJoin(request, nil)
		require.ErrorContains(t, err, expected)
	}
	_, err = f.issueSnapshot(testProvisioner).CertifyJoin(valid, nil)
	require.ErrorContains(t, err, "expected the role collector")

	renewed, err := collector.CertifyRenewal(node.Certificate)
	require.NoError(t, err)
	joinProof, err := parseCountersignature(joined)
	require.NoError(t, err)
	renewalProof, operator := countersignature{original: node.Certificate.Raw}, Peer{Role: RoleOperator}
	for _, forgery := range []struct {
		expected string
		lifetime time.Duration
		peer     Peer
		key      ed25519.PublicKey
		proof    countersignature
	}{
		{"differs", time.Hour, operator, valid.MachineKey[:], *joinProof},
		{"differs", time.Hour, peer, getKey(collector), *joinProof},
		{"lifetime above", 2 * DefaultLifetime, peer, valid.MachineKey[:], *joinProof},
		{"differs", time.Hour, operator, getKey(node), renewalProof},
		{"differs", time.Hour, node.Peer, getKey(collector), renewalProof},
		{"expected at most", 2 * DefaultLifetime, node.Peer, getKey(node), renewalProof},
		{"itself a renewal", time.Hour, node.Peer, getKey(node), countersignature{original: renewed.Raw}},
	} {
		template := newTemplate(serverCommonName, forgery.lifetime)
		_, err := collector.countersignCertificate(template, forgery.peer, forgery.key, forgery.proof)
		require.ErrorContains(t, err, forgery.expected)
	}
	for _, holder := range []Peer{operator, testProvisioner, {Role: RoleClient, Rights: access.GetFullRights()}} {
		_, err := collector.CertifyRenewal(f.issueSnapshot(holder).Certificate)
		require.ErrorContains(t, err, "only the authority renews")
	}
}

func TestRenewalsContinueForYearsWithoutGrowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRenewalFixture(t)
		f.savePeer(Peer{Role: RoleCollector})
		sizes := map[int]bool{}
		for range 10 {
			time.Sleep(DefaultLifetime * 2 / 3)
			credentials, err := LoadCredentials(f.authorityFile, f.certificateFile, f.keyFile)
			require.NoError(t, err)
			renewed, err := credentials.GetSnapshot().CertifyRenewal(credentials.GetSnapshot().Certificate)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(f.certificateFile+RenewedSuffix, EncodeCertificate(renewed), 0o600))
			// The encoding of a random serial number is a byte shorter in 1 of 256 certificates.
			sizes[len(renewed.Raw)-renewed.SerialNumber.BitLen()/8] = true
		}
		require.Len(t, sizes, 1)
		time.Sleep(DefaultLifetime + time.Second)
		_, err := LoadCredentials(f.authorityFile, f.certificateFile, f.keyFile)
		require.ErrorIs(t, err, ErrExpired)
	})
}

func TestNewOriginalEndsTheRenewalsOfThePreviousOne(t *testing.T) {
	f := newRenewalFixture(t)
	f.savePeer(Peer{Role: RoleMapServer})
	credentials, err := LoadCredentials(f.authorityFile, f.certificateFile, f.keyFile)
	require.NoError(t, err)
	requireCertificate := func(expected *x509.Certificate) {
		t.Helper()
		require.NoError(t, credentials.ReloadFiles())
		require.True(t, expected.Equal(credentials.GetSnapshot().Certificate))
	}
	original := credentials.GetSnapshot().Certificate
	renewed, err := f.issueSnapshot(Peer{Role: RoleCollector}).CertifyRenewal(original)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.certificateFile+RenewedSuffix, []byte("damaged"), 0o600))
	requireCertificate(original)
	require.NoError(t, os.WriteFile(f.certificateFile+RenewedSuffix, EncodeCertificate(renewed), 0o600))
	requireCertificate(renewed)
	reissued, err := f.authority.RenewCertificate(f.authorityFile, f.certificateFile, time.Hour)
	require.NoError(t, err)
	requireCertificate(reissued)
}

func TestExpiredBundleKeepsTheRenewalOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRenewalFixture(t)
		f.savePeer(Peer{Role: RoleMapServer})
		original, err := LoadCertificate(f.certificateFile)
		require.NoError(t, err)
		time.Sleep(DefaultLifetime * 2 / 3)
		renewed, err := f.issueSnapshot(Peer{Role: RoleCollector}).CertifyRenewal(original)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(f.certificateFile+RenewedSuffix, EncodeCertificate(renewed), 0o600))
		_, err = f.authority.RenewCertificate(f.authorityFile, f.certificateFile, time.Hour)
		require.NoError(t, err)
		time.Sleep(2 * time.Hour)
		credentials, err := LoadCredentials(f.authorityFile, f.certificateFile, f.keyFile)
		require.NoError(t, err)
		require.True(t, renewed.Equal(credentials.GetSnapshot().Certificate))

		f.savePeer(Peer{Role: RoleMapServer})
		_, err = f.authority.RenewCertificate(f.authorityFile, f.certificateFile, time.Hour)
		require.NoError(t, err)
		time.Sleep(2 * time.Hour)
		_, err = LoadCredentials(f.authorityFile, f.certificateFile, f.keyFile)
		require.ErrorIs(t, err, ErrExpired, "the renewal is that of another key")
	})
}

func TestJoinHistoryKeepsTheLastDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRenewalFixture(t)
		collector := f.issueSnapshot(Peer{Role: RoleCollector})
		var latest *x509.Certificate
		addJoin := func() {
			var err error
			latest, err = collector.CertifyJoin(f.createJoinRequest(testProvisioner, func(*JoinOrder) {}), latest)
			require.NoError(t, err)
		}
		for range MaxJoinHistoryLength + 1 {
			addJoin()
		}
		renewed, err := collector.CertifyRenewal(latest)
		require.NoError(t, err, "the largest certificate must be renewable")
		require.Len(t, ListJoins(renewed), MaxJoinHistoryLength)
		time.Sleep(JoinLimitPeriod)
		addJoin()
		require.Len(t, ListJoins(latest), minJoinHistoryLength)
	})
}

// The second bubble starts at the time at which the first has started.
func TestReloadLeavesARenewalThatIsNotYetValid(t *testing.T) {
	var credentials *Credentials
	var original *x509.Certificate
	synctest.Test(t, func(*testing.T) {
		f := newRenewalFixture(t)
		f.savePeer(Peer{Role: RoleCollector})
		var err error
		credentials, err = LoadCredentials(f.authorityFile, f.certificateFile, f.keyFile)
		require.NoError(t, err)
		original = credentials.GetSnapshot().Certificate
		time.Sleep(DefaultLifetime / 2)
		renewed, err := credentials.GetSnapshot().CertifyRenewal(original)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(f.certificateFile+RenewedSuffix, EncodeCertificate(renewed), 0o600))
		require.NoError(t, credentials.ReloadFiles())
		require.True(t, renewed.Equal(credentials.GetSnapshot().Certificate))
	})
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, credentials.ReloadFiles())
		require.True(t, original.Equal(credentials.GetSnapshot().Certificate))
	})
}

func BenchmarkVerifyCertificate(b *testing.B) {
	authority, err := NewAuthority()
	require.NoError(b, err)
	issueSnapshot := func(peer Peer) *Snapshot {
		credentials, err := authority.Issue(peer)
		require.NoError(b, err)
		return credentials.GetSnapshot()
	}
	collector, node := issueSnapshot(Peer{Role: RoleCollector}), issueSnapshot(Peer{Role: RoleNode, Incarnation: 1})
	order := JoinOrder{
		Node:              placement.NodeID{Group: 1},
		Incarnation:       2,
		TokenKey:          TokenKey(getKey(node)),
		ExpiryUnixSeconds: 1 << 40,
	}
	order.SignOrder(issueSnapshot(testProvisioner))
	joined, err := collector.CertifyJoin(NewJoinRequest(order, node.key, getKey(node)), nil)
	require.NoError(b, err)
	for name, original := range map[string]*x509.Certificate{"issued": node.Certificate, "joined": joined} {
		renewed, err := collector.CertifyRenewal(original)
		require.NoError(b, err)
		for suffix, certificate := range map[string]*x509.Certificate{"": original, "-renewed": renewed} {
			b.Run(name+suffix, func(b *testing.B) {
				for b.Loop() {
					_, err = node.VerifyPeer(certificate, x509.ExtKeyUsageServerAuth)
				}
				require.NoError(b, err)
				b.ReportMetric(float64(len(certificate.Raw)), "bytes")
			})
		}
	}
}
