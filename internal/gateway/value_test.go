package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"testing"
	"unicode/utf8"

	"github.com/wayward-custody/sharevault/client"
)

const storedObject = `{"a":1}` + objectSuffix

func TestParseData(t *testing.T) {
	testCases := []struct{ name, data, expectedValue string }{
		{"envelope", `{"value_base64":"//8="}`, "\xff\xff"},
		{"envelope with whitespace and escapes", `{ "value_base64": "\/\u002f8=" }`, "\xff\xff"},
		{"envelope around a JSON file", formatEnvelope([]byte(`{"a":1}`)), `{"a":1}`},
		{"envelope around a stored object", formatEnvelope([]byte(storedObject)), formatEnvelope([]byte(storedObject)) + objectSuffix},
		{"object", `{"a": 1}`, storedObject},
		{"second member", `{"value_base64":"AA==","b":"AA=="}`, `{"value_base64":"AA==","b":"AA=="}` + objectSuffix},
		{"non-canonical base64", `{"value_base64":"AB=="}`, `{"value_base64":"AB=="}` + objectSuffix},
		{"line break in base64", `{"value_base64":"AA==\n"}`, `{"value_base64":"AA==\n"}` + objectSuffix},
	}
	for _, testCase := range testCases {
		if value, err := ConvertObject([]byte(testCase.data)); err != nil || string(value) != testCase.expectedValue {
			t.Errorf("%s: ConvertObject = %q, %v; expected %q", testCase.name, value, err, testCase.expectedValue)
		}
	}
}

func decodeJSON(t *testing.T, text []byte) (decoded any) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&decoded); err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return decoded
}

// FuzzRoundTrips treats input as a secret and, if it is one, as a JSON object.
func FuzzRoundTrips(f *testing.F) {
	for _, seed := range []string{"\x00\xff", `{"a":1}`, `{"a": 1}`, `[1]`, `{"value_base64":"}`, `{"value_base64":"\/\/8="}`, storedObject} {
		for range 3 {
			f.Add([]byte(seed))
			f.Add([]byte(seed + objectSuffix))
			f.Add([]byte(formatEnvelope([]byte(seed))))
			seed = formatEnvelope([]byte(seed)) + objectSuffix
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		data := appendData(nil, input)
		// Bytes in the form of an object with ambiguous names read as that object, which a put refuses.
		value, err := ConvertObject(data)
		isExact := err == nil && bytes.Equal(value, input) || errors.Is(err, errAmbiguousObject) || len(input) > client.MaxSecretSize
		if !isExact || !json.Valid(data) {
			t.Fatalf("secret %q reads as %s, which stores %q, %v", input, data, value, err)
		}
		if value, err := ConvertObject(input); err == nil {
			if data := appendData(nil, value); !reflect.DeepEqual(decodeJSON(t, data), decodeJSON(t, input)) {
				t.Fatalf("data %s reads back as %s", input, data)
			}
		}
	})
}

// FuzzCompactObject compares compactObject with the standard library.
func FuzzCompactObject(f *testing.F) {
	for _, seed := range []string{
		` { "a b" : [ 1 , "\\" , "\" ]" ] }` + "\r\n\t", `{"a":"\ud800","a":1e999}`, `{"a":"\\\"`, `{} {}`, `[]`, `{"`, "{\"\x01\":1}",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected bytes.Buffer
		depth, _ := scanJSON(data)
		isValid := json.Compact(&expected, data) == nil && expected.Bytes()[0] == '{' && utf8.Valid(data) && depth <= maxJSONDepth
		if text, err := compactObject(data); (err == nil) != isValid || isValid && !bytes.Equal(text, expected.Bytes()) {
			t.Fatalf("compactObject(%q) = %q, %v; expected %q", data, text, err, &expected)
		}
	})
}
