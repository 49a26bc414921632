package token

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
)

func TestFullTableOfAnEarlierReleaseBlocksALongerSigner(t *testing.T) {
	store := newFixture(t)
	_, record := createToken(t, store, 0)
	record.Name = "a"
	full := &table{}
	getFreeSize := func() int { return client.MaxSecretSize - len(encodeTable(store.Credentials.GetSnapshot(), full, 2)) }
	for getFreeSize() > 200 {
		full.records = append(full.records, record)
	}
	for index := range getFreeSize() {
		full.records[index+1].Name += "a"
	}
	_, err := store.Put(t.Context(), TablePath, encodeTable(store.Credentials.GetSnapshot(), full, 2))
	require.NoError(t, err)
	store.Credentials = issueCredentials(t, store.authority, identity.Peer{Role: identity.RoleOperator, Name: strings.Repeat("n", 64)})
	err = store.SignTable(t.Context())
	knownbugtest.ExpectSymptom(t, "full-token-table-blocks-revocation", err != nil && strings.Contains(err.Error(), "the limit is"), "error %v", err)
}

func TestSoftDeletedTableReturnsAfterARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, _ := createToken(t, store, 0)
		earlier, err := store.Get(t.Context(), TablePath)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), TablePath))
		verifier := startVerifier(t, store)
		requireVerdict(t, verifier, text, ErrUnknown)
		store.afterRead.Store(new(func(client.Secret) (client.Secret, error) { return earlier, nil }))
		time.Sleep(2 * RefreshInterval)
		_, err = verifier.VerifyToken(t.Context(), text)
		knownbugtest.ExpectSymptom(t, "destroyed-token-table-returns", err == nil, "the token's verdict is %v", err)
	})
}
