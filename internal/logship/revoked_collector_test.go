package logship

import (
	"testing"

	"sharevault/internal/config"
)

// Expected to fail: the options of a client have no IsRevoked, so it accepts a revoked collector.
func TestClientOptionsLackRevocationCheck(t *testing.T) {
	if NewClientOptions(&config.Client{}, nil, nil).IsRevoked != nil {
		t.Fatal("IsRevoked is set: replace this test with a regression test, and remove the known issue")
	}
	t.Log("expected failure: IsRevoked is nil in the options of a client")
}
