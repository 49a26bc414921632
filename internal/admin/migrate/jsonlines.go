package migrate

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/wayward-custody/sharevault/internal/gateway"
)

// Names of the members of a JSON record, and of the columns of a CSV file.
const (
	pathName        = "path"
	textName        = "value"
	base64Name      = "value_base64"
	objectName      = "data"
	versionName     = "version"
	createdTimeName = "created_time"
	incarnationName = "incarnation"
	revisionName    = "revision"
	putTimeName     = "put_time"
)

// settingNames holds the members of [pathSettings].
var settingNames = []string{"custom_metadata", "max_versions", "cas_required"}

// memberNames includes what `get --json` and a backup add.
var memberNames = slices.Concat([]string{pathName, textName, base64Name, objectName, versionName, createdTimeName},
	settingNames, []string{incarnationName, revisionName, putTimeName})

// escapePattern matches each escape of a JSON string. A match of 6 bytes is an unpaired surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f]..|\\.`)

func readJSONLines(input textInput, refusesBackup bool, emit func(Record) error) error {
	var text []byte
	framing := backupFraming{refusesHeader: refusesBackup}
	for line := 1; ; line++ {
		var err error
		text, err = readLine(input.Reader, text[:0])
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("line %d: %w", line, err)
		}
		// Concatenated files have a byte order mark at the start of each.
		switch trimmed := bytes.Trim(bytes.TrimPrefix(text, []byte(byteOrderMark)), " \t\r\n"); {
		case len(trimmed) == 0:
		case bytes.HasPrefix(trimmed, []byte(backupOmissionPrefix)):
			if err := emit(parseOmission(trimmed, line)); err != nil {
				return err
			}
		case bytes.HasPrefix(trimmed, []byte(backupHeaderPrefix)):
			if err := framing.addMarker(string(trimmed)); err != nil {
				return fmt.Errorf("line %d: %w", line, err)
			}
		case string(trimmed) == "{":
			return fmt.Errorf("line %d: the object spans several lines, expected one object per line; convert the file with jq -c", line)
		default:
			framing.recordCount++
			record := Record{Line: line, Err: input.validateText(trimmed)}
			if record.Err == nil {
				record.Err = record.parseJSON(trimmed)
			}
			if framing.hasSettings {
				record.settings = fillDefaults(record.settings)
			}
			if err := emit(record); err != nil {
				return err
			}
		}
		if clear(text); err != nil {
			return framing.checkEnd()
		}
	}
}

// readLine appends the next line to text. Unlike [bufio.Scanner], it never
// presents the part before a read error as a line.
func readLine(input *bufio.Reader, text []byte) ([]byte, error) {
	for {
		part, err := input.ReadSlice('\n')
		if text = append(text, part...); len(text) > maxRecordSize {
			return nil, fmt.Errorf("the line exceeds %d bytes", maxRecordSize)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return text, err
		}
	}
}

// splitMembers rejects unknown and repeated members, which [json.Unmarshal] would drop.
func splitMembers(text []byte) (map[string]json.RawMessage, error) {
	decoder, members := json.NewDecoder(bytes.NewReader(text)), map[string]json.RawMessage{}
	// The decoder's own messages quote the input.
	newSyntaxError := func() error {
		return fmt.Errorf("the line is not one JSON object: invalid syntax after byte %d", decoder.InputOffset())
	}
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return nil, newSyntaxError()
	}
	for decoder.More() {
		var value json.RawMessage
		token, err := decoder.Token()
		if err != nil || decoder.Decode(&value) != nil {
			return nil, newSyntaxError()
		}
		switch name, _ := token.(string); {
		case !slices.Contains(memberNames, name):
			return nil, fmt.Errorf("member %d has an unknown name, expected one of %s", len(members)+1, strings.Join(memberNames, ", "))
		case members[name] != nil:
			return nil, fmt.Errorf("the member %q is repeated", name)
		default:
			members[name] = value
		}
	}
	if _, err := decoder.Token(); err != nil {
		return nil, newSyntaxError()
	}
	if offset := decoder.InputOffset(); offset != int64(len(text)) {
		return nil, fmt.Errorf("text follows the object at byte %d, expected one object per line, ended by LF or CR LF and no comma", offset)
	}
	return members, nil
}

func (r *Record) parseJSON(text []byte) error {
	members, err := splitMembers(text)
	if err != nil {
		return err
	}
	if r.Path, err = decodeString(members, pathName); err != nil {
		return err
	}
	r.isExported = members[createdTimeName] != nil
	// Only --keep-versions needs these two, and it refuses version 0.
	_ = json.Unmarshal(members[versionName], &r.original.Version)
	r.hasInvalidTime = r.isExported && json.Unmarshal(members[createdTimeName], &r.original.CreatedAt) != nil
	if members[incarnationName] != nil || members[putTimeName] != nil {
		var origin provenance
		if json.Unmarshal(text, &origin) != nil {
			return errors.New("incarnation, revision or put_time is invalid, expected a decimal number in a string, a number, " +
				"and a time in RFC 3339")
		}
		origin.addToMetadata(&r.original)
	}
	if r.Value, err = decodeValue(members); err != nil ||
		!slices.ContainsFunc(settingNames, func(name string) bool { return members[name] != nil }) {
		return err
	}
	var settings pathSettings
	if json.Unmarshal(text, &settings) != nil {
		return errors.New("a setting has the wrong type, expected an object of strings in custom_metadata, " +
			"a number in max_versions and a boolean in cas_required")
	}
	r.settings, err = settings.convertToChange()
	return err
}

func decodeValue(members map[string]json.RawMessage) ([]byte, error) {
	names := slices.DeleteFunc([]string{textName, base64Name, objectName}, func(name string) bool { return members[name] == nil })
	if len(names) != 1 {
		return nil, fmt.Errorf("the record has %d of the members %s, %s and %s, expected 1", len(names), textName,
			base64Name, objectName)
	}
	if names[0] == objectName {
		return gateway.ConvertObject(members[objectName])
	}
	decoded, err := decodeString(members, names[0])
	if err != nil || names[0] == textName {
		return []byte(decoded), err
	}
	return decodeBase64(decoded)
}

func decodeString(members map[string]json.RawMessage, name string) (decoded string, err error) {
	text := members[name]
	if !bytes.HasPrefix(text, []byte(`"`)) || json.Unmarshal(text, &decoded) != nil {
		return "", fmt.Errorf("the member %q is missing or is not a string", name)
	}
	if strings.ContainsRune(decoded, utf8.RuneError) && slices.ContainsFunc(escapePattern.FindAll(text, -1), func(escape []byte) bool { return len(escape) == len(`\ud800`) }) {
		return "", fmt.Errorf("the member %q has an unpaired surrogate escape, which no UTF-8 represents; give binary secrets as %s", name, base64Name)
	}
	return decoded, nil
}
