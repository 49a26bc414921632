package login

import (
	"bytes"
	"crypto/x509"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ocsp"

	"github.com/wayward-custody/sharevault/client"
)

const responderURL = "http://pki.example/ocsp"

// fixedStatusTransport maps a URL to its content. A request for any other URL times out.
type fixedStatusTransport map[string][]byte

func (f fixedStatusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if content := f[request.URL.String()]; content != nil {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(content))}, nil
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func issueLeafWithBothSources(t *testing.T, parent *testCertificate) *testCertificate {
	return issueLastingCertificate(t, parent, x509.Certificate{
		DNSNames: []string{"web.example"}, CRLDistributionPoints: []string{rootStatusURL}, OCSPServer: []string{responderURL},
	})
}

func TestAnySourceRevokesACertificate(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		s := newStatusFixture(t, f)
		valid, listed, unlisted := issueLeafWithBothSources(t, s.root), issueLeafWithBothSources(t, s.root), issueLeafWithBothSources(t, s.root)
		list := createList(t, s.root, x509.RevocationList{}, listed)
		for _, testCase := range []struct {
			leaf     *testCertificate
			status   int
			expected error
		}{{valid, ocsp.Good, nil}, {listed, ocsp.Good, errCertificateRevoked}, {unlisted, ocsp.Revoked, errCertificateRevoked}} {
			s.gateway.statuses.transport = fixedStatusTransport{
				rootStatusURL: list, responderURL: createResponse(t, s.root, s.root, testCase.leaf, testCase.status),
			}
			s.requireLogin(testCase.expected, testCase.leaf)
		}
	})
}

func TestSilentSourceDelaysOnlyTheFirstLogin(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		for _, silentURL := range []string{rootStatusURL, responderURL} {
			s := newStatusFixture(t, f)
			leaf := issueLeafWithBothSources(t, s.root)
			transport := fixedStatusTransport{
				rootStatusURL: createList(t, s.root, x509.RevocationList{}), responderURL: createResponse(t, s.root, s.root, leaf, ocsp.Good),
			}
			delete(transport, silentURL)
			s.gateway.statuses.transport = transport
			s.requireLogin(nil, leaf)
			time.Sleep(minFetchInterval)
			startedAt := time.Now()
			s.requireLogin(nil, leaf)
			require.Less(t, time.Since(startedAt), fetchTimeout)
			time.Sleep(fetchTimeout) // It ends the fetch in the background.
		}
	})
}

func TestSignersOfOCSPResponses(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		s := newStatusFixture(t, f)
		middle, foreign := issueAuthority(t, s.root, "middle"), issueAuthority(t, nil, "middle")
		responder := x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageOCSPSigning}}
		s.contentsByURL[rootStatusURL] = createList(t, s.root, x509.RevocationList{})
		for _, testCase := range []struct {
			name     string
			signer   *testCertificate
			expected error
		}{
			{"intermediate", middle, nil},
			{"responder of the intermediate", issueLastingCertificate(t, middle, responder), nil},
			{"other authority", foreign, client.ErrUnavailable},
			{"responder of another authority", issueLastingCertificate(t, foreign, responder), client.ErrUnavailable},
			{"intermediate without its certificate", &testCertificate{key: middle.key}, nil},
			{"other key without a certificate", &testCertificate{key: foreign.key}, client.ErrUnavailable},
			{"other key with the certificate of the intermediate", &testCertificate{Certificate: middle.Certificate, key: foreign.key}, client.ErrUnavailable},
		} {
			t.Log(testCase.name)
			leaf := issueLeaf(t, middle, responderURL, true)
			response, err := ocsp.CreateResponse(middle.Certificate, middle.Certificate, ocsp.Response{
				Status: ocsp.Good, SerialNumber: leaf.SerialNumber, ThisUpdate: time.Now(), Certificate: testCase.signer.Certificate,
			}, testCase.signer.key)
			require.NoError(t, err)
			s.contentsByURL[responderURL] = response
			s.requireLogin(testCase.expected, leaf, middle)
		}
	})
}

func TestFutureDatedListHidesNoLaterRevocation(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		s := newStatusFixture(t, f)
		valid, revoked := issueLeaf(t, s.root, rootStatusURL, false), issueLeaf(t, s.root, rootStatusURL, false)
		futureList := createList(t, s.root, x509.RevocationList{ThisUpdate: time.Now().Add(2 * time.Hour)})
		s.contentsByURL[rootStatusURL] = futureList
		s.requireLogin(nil, revoked)
		// The second list is a replay.
		for _, list := range [][]byte{createList(t, s.root, x509.RevocationList{}, revoked), futureList} {
			s.contentsByURL[rootStatusURL] = list
			time.Sleep(keyRefreshAge)
			s.requireLogin(errCertificateRevoked, revoked)
			s.requireLogin(nil, valid)
		}
	})
}

func TestOnlyALaterListReleasesACertificate(t *testing.T) {
	type step struct {
		offset                        time.Duration
		listsOther, listsLeaf, admits bool
	}
	for name, steps := range map[string][]step{
		"release":                    {{-3 * time.Hour, false, true, false}, {-2 * time.Hour, false, false, true}},
		"future list drops a serial": {{-time.Hour, true, false, true}, {2 * time.Hour, false, true, false}},
		"after a future list":        {{2 * time.Hour, true, false, true}, {-time.Hour, false, true, false}},
		"replayed hold and release": {
			{-time.Hour, false, true, false}, {-3 * time.Hour, false, true, false}, {-2 * time.Hour, false, false, false},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
				s, startedAt := newStatusFixture(t, f), time.Now()
				leaf, other := issueLeaf(t, s.root, rootStatusURL, false), issueLeaf(t, s.root, rootStatusURL, false)
				for _, step := range steps {
					var listed []*testCertificate
					if step.listsOther {
						listed = append(listed, other)
					}
					if step.listsLeaf {
						listed = append(listed, leaf)
					}
					s.contentsByURL[rootStatusURL] = createList(t, s.root, x509.RevocationList{ThisUpdate: startedAt.Add(step.offset)}, listed...)
					if step.admits {
						s.requireLogin(nil, leaf)
					} else {
						s.requireLogin(errCertificateRevoked, leaf)
					}
					s.requireLogin(nil, issueLeaf(t, s.root, rootStatusURL, false))
					time.Sleep(keyRefreshAge)
				}
			})
		})
	}
}
