package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wayward-custody/sharevault/client"
)

// A secret is a byte string, and KV data is a JSON object. ConvertObject and
// appendData are inverse functions between the two, so each interface reads back
// exactly what it wrote, and a copy through either interface is exact:
//
//   - The envelope {"value_base64":"..."} corresponds to the bytes that it encodes.
//   - Any other object corresponds to its compact text followed by objectSuffix.
//   - An envelope around bytes that already correspond to an object is itself
//     stored as an object. This keeps the correspondence one-to-one.
const (
	envelopePrefix = `{"value_base64":"`
	envelopeSuffix = `"}`
	// objectSuffix is JSON whitespace, so a stored object is still valid JSON. It
	// distinguishes a stored object from an ordinary JSON file stored as bytes.
	objectSuffix = " \t\n"
	maxJSONDepth = 64
)

var strictBase64 = base64.StdEncoding.Strict()

var errAmbiguousObject = errors.New("data has a duplicate member name or an unpaired surrogate")

// ConvertObject returns the secret that a put of the KV object data stores. Its
// errors never quote data.
func ConvertObject(data []byte) ([]byte, error) {
	// A compact envelope, the common case, needs no JSON scan.
	if value, isEnvelope := decodeRawEnvelope(data); isEnvelope {
		return value, nil
	}
	text, err := compactObject(data)
	if err != nil {
		return nil, err
	}
	if !jsontext.Value(text).IsValid() {
		clear(text)
		return nil, errAmbiguousObject
	}
	if len(text)+len(objectSuffix) > client.MaxSecretSize {
		text = removeEscapes(text)
	}
	if value, isEnvelope := decodeRawEnvelope(text); isEnvelope {
		clear(text)
		return value, nil
	}
	return append(text, objectSuffix...), nil
}

// removeEscapes returns the valid JSON text with the shortest form of each string, and zeroes
// text. Smaller objects keep their escapes, so that a stored one copies byte for byte.
func removeEscapes(text []byte) []byte {
	defer clear(text)
	output := bytes.NewBuffer(make([]byte, 0, 2*len(text)))
	if err := jsontext.NewEncoder(output).WriteValue(text); err != nil {
		panic("gateway: valid JSON text cannot be encoded")
	}
	return bytes.TrimSuffix(output.Bytes(), []byte("\n"))
}

// appendData appends the JSON object that corresponds to value.
func appendData(output, value []byte) []byte {
	if text, isObject := getObjectText(value); isObject {
		return append(output, text...)
	}
	output = append(output, envelopePrefix...)
	output = strictBase64.AppendEncode(output, value)
	return append(output, envelopeSuffix...)
}

// getObjectText returns the JSON text in value if ConvertObject stores an object as
// value.
func getObjectText(value []byte) (text []byte, isObject bool) {
	text, hasSuffix := bytes.CutSuffix(value, []byte(objectSuffix))
	if !hasSuffix {
		return nil, false
	}
	if isCompact, err := validateObject(text); err != nil || !isCompact {
		return nil, false
	}
	// The mutual recursion ends because each level decodes to a shorter value.
	decoded, isEnvelope := decodeRawEnvelope(text)
	clear(decoded)
	return text, !isEnvelope
}

// decodeRawEnvelope returns the bytes in text if text is a compact envelope in
// canonical base64 and those bytes do not correspond to an object.
func decodeRawEnvelope(text []byte) (value []byte, isEnvelope bool) {
	encoded, hasPrefix := bytes.CutPrefix(text, []byte(envelopePrefix))
	encoded, hasSuffix := bytes.CutSuffix(encoded, []byte(envelopeSuffix))
	if !hasPrefix || !hasSuffix {
		return nil, false
	}
	if bytes.IndexByte(encoded, '\\') >= 0 {
		// Some JSON encoders escape "/" or "+".
		var unescaped string
		if json.Unmarshal(text[len(envelopePrefix)-1:len(text)-1], &unescaped) != nil {
			return nil, false
		}
		encoded = []byte(unescaped)
		defer clear(encoded)
	}
	value, err := strictBase64.AppendDecode(nil, encoded)
	// The length comparison rejects line breaks, which the decoder skips.
	if err != nil || strictBase64.EncodedLen(len(value)) != len(encoded) {
		clear(value)
		return nil, false
	}
	if _, isObject := getObjectText(value); isObject {
		clear(value)
		return nil, false
	}
	return value, true
}

// validateObject returns an error, which never quotes data, unless data is a JSON object. It accepts
// duplicate names and unpaired surrogates. isCompact is true if data has no whitespace outside strings.
func validateObject(data []byte) (isCompact bool, err error) {
	if !utf8.Valid(data) {
		return false, errors.New("data is not valid UTF-8")
	}
	depth, hasWhitespace := scanJSON(data)
	if err := checkDepth(depth); err != nil {
		return false, err
	}
	value := jsontext.Value(data)
	if value.Kind() != '{' || !value.IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) {
		return false, errors.New("data is not a JSON object")
	}
	return !hasWhitespace, nil
}

// compactObject returns a copy of the JSON object data without whitespace. Its errors never quote data.
func compactObject(data []byte) ([]byte, error) {
	isCompact, err := validateObject(data)
	if err != nil {
		return nil, err
	}
	text := make([]byte, 0, len(data)+len(objectSuffix))
	if isCompact {
		return append(text, data...), nil
	}
	for index := 0; index < len(data); index++ {
		if data[index] == '"' {
			end := findStringEnd(data, index)
			text, index = append(text, data[index:end+1]...), end
		} else if data[index] > ' ' {
			text = append(text, data[index])
		}
	}
	return text, nil
}

func checkDepth(depth int) error {
	if depth > maxJSONDepth {
		return fmt.Errorf("data has nesting depth %d, the limit is %d", depth, maxJSONDepth)
	}
	return nil
}

// scanJSON returns the nesting depth of text, and whether it has whitespace outside strings.
func scanJSON(text []byte) (maxDepth int, hasWhitespace bool) {
	for index, depth := 0, 0; index < len(text); index++ {
		switch text[index] {
		case '"':
			index = findStringEnd(text, index)
		case '{', '[':
			depth++
			maxDepth = max(maxDepth, depth)
		case '}', ']':
			depth--
		case ' ', '\t', '\r', '\n':
			hasWhitespace = true
		}
	}
	return maxDepth, hasWhitespace
}

// findStringEnd returns the index of the quote that closes the one at start, or len(text).
func findStringEnd(text []byte, start int) int {
	for index := start + 1; ; index++ {
		offset := bytes.IndexByte(text[index:], '"')
		if offset < 0 {
			return len(text)
		}
		index += offset
		if backslashCount := index - len(bytes.TrimRight(text[:index], `\`)); backslashCount%2 == 0 {
			return index
		}
	}
}
