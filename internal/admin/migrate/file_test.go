package migrate

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/wayward-custody/sharevault/client"

	"golang.org/x/text/encoding/unicode"
)

func newTextSource(text string, options FileOptions) Source {
	return NewFileSource(func() (io.Reader, error) { return strings.NewReader(text), nil }, options)
}

// describeFile returns each record of text, or its error, followed by "|".
func describeFile(text string, options FileOptions) string {
	var description strings.Builder
	err := new(Importer).checkRecords(newTextSource(text, options))(context.Background(), Position{}, func(record Record) error {
		if record.Err != nil {
			fmt.Fprintf(&description, "%v|", newInvalidRecordError(&record))
		} else {
			fmt.Fprintf(&description, "%s=%s|", record.Path, record.Value)
		}
		return nil
	})
	if err != nil {
		fmt.Fprintf(&description, "fatal: %v", err)
	}
	return description.String()
}

func encodeUTF16(text string, order unicode.Endianness, policy unicode.BOMPolicy) string {
	encoded, _ := unicode.UTF16(order, policy).NewEncoder().String(text)
	return encoded
}

func TestSavedFormsGiveTheSameRecords(t *testing.T) {
	const expected = "a/é= x,;\"y\" |b=1\n2|"
	const jsonLines = `{"path":"a/é","value":" x,;\"y\" "}` + "\n" + `{"value_base64":"MQoy","path":"b","version":3}` + "\n"
	const table = "path,value\r\na/é,\" x,;\"\"y\"\" \"\r\nb,\"1\n2\"\r\n"
	for name, text := range map[string]string{
		"JSON Lines":        jsonLines,
		"blank lines":       "\n" + strings.ReplaceAll(jsonLines, "\n", "\r\n \r\n"),
		"no final line end": strings.TrimSpace(jsonLines),
		"JSON with BOM":     "\ufeff" + jsonLines,
		"JSON in UTF-16":    encodeUTF16(jsonLines, unicode.BigEndian, unicode.UseBOM),
		"CSV":               table,
		"CR line ends":      strings.ReplaceAll(table, "\r\n", "\r"),
		"CSV with BOM":      "\ufeff" + table,
		"CSV in UTF-16":     encodeUTF16(table, unicode.LittleEndian, unicode.UseBOM),
		"semicolons":        ";;\n\"Value\";Path;\n\" x,;\"\"y\"\" \";a/é;\n;;\n\"1\n2\";b;",
		"declared tabs":     "sep=\t\npath\tvalue_base64\na/é\tIHgsOyJ5IiA\nb\tMQoy\n",
	} {
		if actual := describeFile(text, FileOptions{}); actual != expected {
			t.Errorf("%s: records are %q, expected %q", name, actual, expected)
		}
	}
}

func TestBadInputNamesLineAndCauseButNoSecret(t *testing.T) {
	const first = `{"path":"a","value":"1"}` + "\n"
	for _, testCase := range []struct {
		text     string
		options  CSVOptions
		expected string
	}{
		{text: first + `{"path":"b","value":SECRET}`, expected: "a=1|line 2: the line is not one JSON object"},
		{text: first + `{"path":"b","value":"SECRET"},`, expected: "line 2: text follows the object"},
		{text: first + `{"path":"b","value":"SECRET","value":"x"}`, expected: `line 2: the member "value" is repeated`},
		{text: first + `{"SECRET":"b"}`, expected: "line 2: member 1 has an unknown name"},
		{text: first + `{"path":"b","value":"SECRET","data":{}}`, expected: "line 2: the record has 2 of the members"},
		{text: first + `{"path":"b","value":12}`, expected: `line 2: the member "value" is missing or is not a string`},
		{text: first + `{"path":"b","value":"SECRET\ud800"}`, expected: "line 2: the member \"value\" has an unpaired surrogate"},
		{text: `{"path":"b","value":"\ud83d\ude00\\ud800\ufffd"}`, expected: "b=😀\\ud800\ufffd|"},
		{text: first + "{\"path\":\"b\",\"value\":\"SECRET\xe9\"}", expected: "line 2: the text is not valid UTF-8"},
		{text: first + `{"path":"b","value_base64":"SECRET!"}`, expected: "line 2: the secret is not standard base64"},
		{text: first + `{"path":"b","value":""}`, expected: "line 2: invalid secret size"},
		{text: first + `{"path":"SECRET//","value":"b"}`, expected: "line 2: invalid path of 8 bytes"},
		{text: first + `{"path":"sys/a","value":"SECRET"}`, expected: "line 2: invalid path: the prefix sys/ is reserved"},
		{text: first + "\n" + first, expected: "line 3: the path repeats that of line 1"},
		{text: first + strings.Repeat("x", maxRecordSize+1), expected: "fatal: line 2: the line exceeds"},
		{text: `{"path":"b","data": {"n": 1.50, "a": "<"}}`, expected: `b={"n":1.50,"a":"<"}` + " \t\n|"},
		{text: "[\n" + first, expected: "fatal: line 1: the file is a JSON array"},
		{text: "{\n  \"path\": \"a\"\n}", expected: "fatal: line 1: the object spans several lines"},
		{text: backupHeaderPrefix + `"format_version":5}`, expected: "another format version"},
		{text: "", expected: "fatal: the file is empty"},
		{text: "a,SECRET\n", expected: "fatal: line 1: expected a JSON object, or a CSV header"},
		{text: "path, value\na, SECRET\n", expected: "fatal: line 1: the header has spaces"},
		{text: "path,value,note\na,SECRET,c\n", expected: "fatal: line 1: column 3 would not be imported"},
		{text: "id,key,note\na,MQ==,c\n", options: CSVOptions{PathColumn: "id", ValueColumn: "key", ValueEncoding: EncodingBase64}, expected: "a=1|"},
		{text: "path,value\na,\"1\n2\"\nb,SECRET,x\n", expected: "line 4: the row has 3 fields"},
		{text: "path,value,\na,SECRET,x\n", expected: "line 2: column 3 has a field but no name"},
		{text: "path,value\na,1\npath,value\n", expected: "line 3: the row repeats the header"},
		{text: "path,value\na,1\npath,value_base64\nb,MQ==\n", expected: "a=1|fatal: line 3: the row repeats the header"},
		{text: "path,value\na,1\nvalue,path\nSECRET,b\n", expected: "a=1|fatal: line 3: the row repeats the header"},
		{text: "path,value\na,1\n\ufeffData,Path\n{},b\n", expected: "a=1|fatal: line 3: the row repeats the header"},
		{text: "id,key\na,1\nKEY,id\nSECRET,b\n", options: CSVOptions{PathColumn: "id", ValueColumn: "key"}, expected: "a=1|fatal: line 3: the row repeats"},
		{text: "path,value\na,1\npassword,path\nSECRET,b\n", expected: "a=1|fatal: line 3: the row repeats the header"},
		{text: "path,value\na,1\n\ufeffPath,base64\nb,MQ==\n", expected: "a=1|fatal: line 3: the row repeats the header"},
		{text: "path,value\na,1\nvalue,name\nSECRET,b\n", expected: "a=1|fatal: line 3: the row repeats the header"},
		{text: "path,value\na,1\nname,value_base64\nb,MQ==\n", expected: "a=1|fatal: line 3: the row repeats the header"},
		{text: "id,key,note\na,1,\nnote,password,id\nx,SECRET,b\n", options: CSVOptions{PathColumn: "id", ValueColumn: "key"}, expected: "a=1|fatal: line 3: the row repeats"},
		{text: "id,password,type\na,password,data\n", options: CSVOptions{PathColumn: "id", ValueColumn: "password"}, expected: "a=password|"},
		{text: "path,value\npath/a,value\nvalues,data 1\n", expected: "path/a=value|values=data 1|"},
		{text: "path,value\na,SECRET\x00\x00\n", expected: "line 2: the secret contains a zero byte"},
		{text: "path,value\na,1\nb,\"SECRET\nc,d\n", expected: "a=1|fatal: line 3: extraneous or missing"},
		{text: "path,value\na,1\nb,\"" + strings.Repeat("x\n", maxRecordSize), expected: "a=1|fatal: after line 2: the row exceeds"},
		{text: "path,value\na,SECRET\xff\n", expected: "line 2: the text is not valid UTF-8"},
		{text: "path,value\na,\"SECRET\r\n2\"\n", expected: "line 2: the secret contains CR LF"},
		{text: "path,value\ra,\"1\r2\"\r", expected: "choose --quoted-crlf"},
		{text: "path,value\ra,\"1\r2\"\r", options: CSVOptions{QuotedCRLF: KeepCRLF}, expected: "a=1\r2|"},
		{text: "path,value\ra,\"1\r2\"\r", options: CSVOptions{QuotedCRLF: ConvertCRLF}, expected: "a=1\n2|"},
		{text: "path,value\na,\"1\r\n2\r\"\n", options: CSVOptions{QuotedCRLF: KeepCRLF}, expected: "a=1\r\n2\r|"},
		{text: "path,value\na,\"1\r\n2\r\"\n", options: CSVOptions{QuotedCRLF: ConvertCRLF}, expected: "a=1\n2\r|"},
		{text: encodeUTF16("path,value\na,SECRET", unicode.LittleEndian, unicode.UseBOM) + "\x00\xd8", expected: "line 2: the text is not valid UTF-16"},
		{text: encodeUTF16("path,value\na,SECRET", unicode.LittleEndian, unicode.IgnoreBOM), expected: "without a byte order mark"},
		{text: "path,value\na,1\n\ufeffb,SECRET\n", expected: "line 3: the path contains a byte order mark"},
		{text: "path,value\na\u200e,SECRET\n",
			expected: "line 2: the path contains a byte order mark or another invisible"},
		{text: "value,path\n1,a\n\ufeffSECRET,b\n", expected: "line 3: the row starts with a byte order mark"},
		{text: encodeUTF16("path,value\n\ufeffb,SECRET", unicode.LittleEndian, unicode.UseBOM),
			expected: "line 2: the path contains a byte"},
		{text: `{"path":"a/\ufeffb","value":"SECRET"}`, expected: "line 1: the path contains a byte order mark"},
		{text: `{"path":"\ufeffb","created_time":"2027-01-01T00:00:00Z","value":"1"}`, expected: "\ufeffb=1|"},
		{text: "path,value\na\u200cb,\ufeff1\n", expected: "a\u200cb=\ufeff1|"},
		{text: `{"path":"a","value":"MQ=="}`, options: CSVOptions{ValueEncoding: EncodingBase64}, expected: "apply only to CSV"},
		{text: `{"path":"a","value":"1"}`, options: CSVOptions{PathColumn: "path"}, expected: "a=1|"},
		{text: ageMagic + "v1\n", expected: "--identity"},
	} {
		actual := describeFile(testCase.text, FileOptions{CSVOptions: testCase.options})
		if !strings.Contains(actual, testCase.expected) || strings.Contains(actual, "SECRET") {
			t.Errorf("%.80q gives %.200q, expected %q and no secret", testCase.text, actual, testCase.expected)
		}
	}
}

// FuzzFiles reads text as a file, and as a quoted field that must keep its bytes.
func FuzzFiles(f *testing.F) {
	for _, text := range []string{"path;value\r\na;\"b\r\n\"\"\"", `{"path":"a","value":"\ud800"}`, "\xff\xfep\x00", "sep=;"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		describeFile(text, FileOptions{})
		if !utf8.ValidString(text) || client.ValidateValue([]byte(text)) != nil {
			return
		}
		var table bytes.Buffer
		if err := csv.NewWriter(&table).WriteAll([][]string{{"path", "value"}, {"a", text}}); err != nil {
			t.Fatal(err)
		}
		if actual := describeFile(table.String(), FileOptions{CSVOptions: CSVOptions{QuotedCRLF: KeepCRLF}}); actual != "a="+text+"|" {
			t.Errorf("the field %q reads as %q", text, actual)
		}
	})
}
