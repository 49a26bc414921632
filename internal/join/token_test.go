package join

import (
	"crypto/x509"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

func TestTokenIsParsedOnlyWholeAndNeverPrinted(t *testing.T) {
	token := &Token{
		Name: "node-0-0-1", seed: [32]byte{1}, authorityPEM: []byte("a"), collectorAddresses: []string{"c:1"},
	}
	text := token.EncodeToken()
	parsed, err := ParseToken(text + "\r\n")
	require.NoError(t, err)
	require.Equal(t, text, parsed.EncodeToken())
	require.Equal(t, "[redacted] [redacted]", fmt.Sprintf("%+v %#v", token, *token))
	token.Name = "../node"
	for _, malformed := range []string{"", text[1:], text[:len(text)-4], text + "AAAA", token.EncodeToken()} {
		_, err := ParseToken(malformed)
		require.EqualError(t, err,
			"the join token is malformed, expected the whole output of `sharevault node join-token`")
	}
}

func TestUnsignedMapMustBeThatOfTheProvisioner(t *testing.T) {
	clusterMap := &placement.Map{Groups: make([]placement.Group, 1)}
	digest, err := computeMapDigest(clusterMap)
	require.NoError(t, err)
	token := &Token{mapDigest: digest}
	require.NoError(t, token.verifyMap(x509.NewCertPool(), clusterMap))
	clusterMap.Groups[0].Addresses[0] = "other.example.com:8201"
	require.ErrorContains(t, token.verifyMap(x509.NewCertPool(), clusterMap), "no signature")
}
