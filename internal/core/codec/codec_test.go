package codec

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"reflect"
	"strings"
	"sync"
	"testing"
)

// record has one field of each kind.
type record struct {
	small    uint8
	large    uint64
	index    uint16
	flag     bool
	array    [2]byte
	data     []byte
	text     string
	list     []uint32
	optional *uint32
}

func codeUint32(value *uint32, c *Codec) { Uint(c, value) }

func (r *record) Code(c *Codec) {
	Uint(c, &r.small)
	Uint(c, &r.large)
	Index(c, &r.index, 10)
	c.Bool(&r.flag)
	c.Array(r.array[:])
	c.Bytes(&r.data)
	c.String(&r.text)
	List(c, &r.list, codeUint32)
	Optional(c, &r.optional, codeUint32)
}

func newRecord() *record {
	return &record{255, math.MaxUint64, 9, true, [2]byte{0xaa, 0xbb}, []byte{1, 2, 3}, "é", []uint32{0, 300}, new(uint32(128))}
}

// The encodings of newRecord and of the zero record, one word per field.
const (
	fullEncoding = "ff01 ffffffffffffffffff01 09 01 aabb 03010203 02c3a9 0200ac02 018001"
	zeroEncoding = "00 00 00 00 0000 00 00 00 00"
)

func decodeHex(tb testing.TB, text string) []byte {
	tb.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		tb.Fatal(err)
	}
	return data
}

func TestVectors(t *testing.T) {
	for text, expected := range map[string]*record{fullEncoding: newRecord(), zeroEncoding: {}} {
		encoding := decodeHex(t, text)
		if actual := Encode(expected); !bytes.Equal(actual, encoding) {
			t.Errorf("Encode = %x, expected %x", actual, encoding)
		}
		if actual := Append([]byte{7}, expected); !bytes.Equal(actual, append([]byte{7}, encoding...)) {
			t.Errorf("Append = %x, expected 07%x", actual, encoding)
		}
		var decoded record
		if err := Decode(encoding, &decoded); err != nil || !reflect.DeepEqual(&decoded, expected) {
			t.Errorf("Decode yields %+v and error %v, expected %+v", decoded, err, expected)
		}
	}
}

func TestDecodeRejectsEveryTruncation(t *testing.T) {
	encoding := decodeHex(t, fullEncoding)
	for length := range encoding {
		if err := Decode(encoding[:length], new(record)); !errors.Is(err, ErrMalformed) {
			t.Errorf("Decode of %d bytes = %v, expected ErrMalformed", length, err)
		}
	}
}

var malformedEncodings = map[string]string{
	"trailing byte":          zeroEncoding + "00",
	"uint8 overflow":         "8002 00 00 00 0000 00 00 00 00",
	"uint64 overflow":        "00 ffffffffffffffffff02 00 00 0000 00 00 00 00",
	"index at its limit":     "00 00 0a 00 0000 00 00 00 00",
	"boolean 2":              "00 00 00 02 0000 00 00 00 00",
	"false bytes length":     "00 00 00 00 0000 ffffffffffffffffff01 00 00 00",
	"false string length":    "00 00 00 00 0000 00 ffffffffffffffff7f 00 00",
	"false list length":      "00 00 00 00 0000 00 00 ffffffffffffffffff01 00",
	"list element overflow":  "00 00 00 00 0000 00 00 018080808010 00",
	"optional presence 2":    "00 00 00 00 0000 00 00 00 0200",
	"optional without value": "00 00 00 00 0000 00 00 00 01",
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	for name, text := range malformedEncodings {
		var decoded record
		if err := Decode(decodeHex(t, text), &decoded); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: Decode = %v, expected ErrMalformed", name, err)
		}
		if cap(decoded.list) > 256 {
			t.Errorf("%s: Decode allocated %d list elements, expected at most 256", name, cap(decoded.list))
		}
	}
}

func TestLongListSurvivesRoundTrip(t *testing.T) {
	var original, decoded record
	for value := range uint32(5000) {
		original.list = append(original.list, value)
	}
	if err := Decode(Encode(&original), &decoded); err != nil || !reflect.DeepEqual(original, decoded) {
		t.Errorf("decoded %d of 5000 elements, error %v", len(decoded.list), err)
	}
}

func TestDecodedBytesAliasOnlyTheirOwnInput(t *testing.T) {
	encoding := decodeHex(t, fullEncoding)
	var decoded record
	if err := Decode(encoding, &decoded); err != nil {
		t.Fatal(err)
	}
	clear(encoding)
	if !bytes.Equal(decoded.data, []byte{0, 0, 0}) || cap(decoded.data) != 3 || decoded.text != "é" {
		t.Errorf("data is %x with capacity %d and text is %q, expected an alias of 3 bytes and a copied string", decoded.data, cap(decoded.data), decoded.text)
	}
}

func TestAliasingIsReportedOnlyForAByteString(t *testing.T) {
	for _, data := range [][]byte{nil, {1}} {
		original, decoded := newRecord(), new(record)
		original.data = data
		encoding := Encode(original)
		isAliased, err := DecodeAndReportAliasing(encoding, decoded)
		clear(encoding)
		if err != nil || isAliased != (data != nil) || isAliased == reflect.DeepEqual(original, decoded) {
			t.Errorf("with byte string %x, isAliased = %t and err = %v for %+v", data, isAliased, err, decoded)
		}
	}
}

func TestUseEncodingZeroesItsBuffer(t *testing.T) {
	var retained []byte
	UseEncoding(newRecord(), func(encoding []byte) { retained = encoding })
	if expected := make([]byte, len(decodeHex(t, fullEncoding))); !bytes.Equal(retained, expected) {
		t.Errorf("buffer is %x after UseEncoding, expected %x", retained, expected)
	}
}

// The race detector reports any write to the shared message.
func TestGoroutinesCanEncodeOneMessage(t *testing.T) {
	message, expected := newRecord(), decodeHex(t, fullEncoding)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 100 {
				if actual := Encode(message); !bytes.Equal(actual, expected) {
					t.Errorf("Encode = %x, expected %x", actual, expected)
				}
			}
		})
	}
	group.Wait()
}

func FuzzDecode(f *testing.F) {
	f.Add(decodeHex(f, fullEncoding))
	for _, text := range malformedEncodings {
		f.Add(decodeHex(f, text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second record
		if err := Decode(data, &first); err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatalf("Decode = %v, expected ErrMalformed", err)
			}
			return
		}
		if err := Decode(Encode(&first), &second); err != nil || first.index >= 10 || !reflect.DeepEqual(first, second) {
			t.Fatalf("round trip of %+v yields %+v and error %v", first, second, err)
		}
	})
}
