package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredCertificateWithASuccessorIsNotListed(t *testing.T) {
	now := uint64(time.Now().Unix())
	expected := []Certificate{
		{Role: RoleClient, Name: "departed", ExpiryUnixSeconds: now - 60},
		{Role: RoleClient, Name: "billing", ExpiryUnixSeconds: now + 3600},
		{Role: RoleClient, Name: "billing", ExpiryUnixSeconds: now + 7200},
	}
	superseded := Certificate{Role: RoleClient, Name: "billing", ExpiryUnixSeconds: now - 30}
	report := Report{expiredCertificates: append([]Certificate{superseded}, expected...)}
	require.Equal(t, expected, report.ListCertificates())
}
