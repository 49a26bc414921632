package token

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/identity"
)

func TestLongerSignerChangesAFullTableOfAnEarlierRelease(t *testing.T) {
	store := newFixture(t)
	_, record := createToken(t, store, 0)
	record.Name = "a"
	full := &table{}
	getFreeSize := func() int { return client.MaxSecretSize - len(encodeTable(store.Credentials.GetSnapshot(), full, 2)) }
	for getFreeSize() > 200 {
		record.digest, _ = hashText(generateText())
		record.Accessor = record.digest.formatAccessor()
		full.records = append(full.records, record)
	}
	for index := range getFreeSize() {
		full.records[index+1].Name += "a"
	}
	_, err := store.Put(t.Context(), TablePath, encodeTable(store.Credentials.GetSnapshot(), full, 2))
	require.NoError(t, err)
	store.Credentials = issueCredentials(t, store.authority, identity.Peer{Role: identity.RoleOperator, Name: strings.Repeat("n", 64)})
	require.NoError(t, store.SignTable(t.Context()))
	require.Len(t, listAccessors(t, store.Registry), len(full.records))
	_, err = store.RevokeToken(t.Context(), full.records[0].Accessor)
	require.NoError(t, err)
	require.Len(t, listAccessors(t, store.Registry), len(full.records)-1)
	_, _, err = store.CreateToken(t.Context(), "a", record.Rights, 0)
	require.ErrorContains(t, err, "the limit is")
}
