package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergePatchKeepsMemberOrder(t *testing.T) {
	for _, test := range []struct{ target, patch, expected string }{
		{`{"z":"a","r":{"d":1.50,"a":2},"h":"<"}`, `{"r":{"a":3},"z":"b"}`, `{"z":"b","r":{"d":1.50,"a":3},"h":"<"}`},
		{`{"c":1,"b":null,"a":3}`, `{"y":1,"c":null,"x":{"q":null,"p":[null]},"w":null}`, `{"b":null,"a":3,"y":1,"x":{"p":[null]}}`},
		{`{"\u00e9":"\u00e9","":1}`, ` { "é" : 2 , "" : { } } `, `{"\u00e9":2,"":{}}`},
		{`{"a":1}`, `{"a":null}`, `{}`},
	} {
		actual, err := applyMergePatch([]byte(test.target), []byte(test.patch))
		require.NoError(t, err)
		require.Equal(t, test.expected, string(actual))
	}
	for _, ambiguous := range []string{`{"a":1,"\u0061":2}`, `{"a":{"b":1,"b":2}}`, `{"\ud800":1}`, `{"a":"\ud800"}`, `{"a":`} {
		_, err := applyMergePatch([]byte(ambiguous), []byte(`{}`))
		require.Error(t, err, ambiguous)
		_, err = applyMergePatch([]byte(`{}`), []byte(ambiguous))
		require.Error(t, err, ambiguous)
	}
}
