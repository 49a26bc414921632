package migrate

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"filippo.io/age"
	"filippo.io/age/armor"
	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

const (
	// maxRecordSize admits the largest secret with every byte in a 6-byte escape.
	maxRecordSize = 8 * client.MaxSecretSize
	// sniffSize is the length of the start of a file that determines its format.
	sniffSize     = 4096
	ageMagic      = "age-encryption.org/"
	byteOrderMark = "\ufeff"
)

// FileOptions describes how to read a file. The format is found from the content.
type FileOptions struct {
	CSVOptions
	// Identities decrypt a file that is encrypted with age, such as a backup.
	Identities []age.Identity
	Selection  Selection
	Shard      bulk.Shard
	// refusesBackup is set for an input whose records are imported before its end is checked.
	refusesBackup bool
}

// NewFileSource returns the records of the JSON Lines, CSV or backup file that
// open returns from its start.
func NewFileSource(open func() (io.Reader, error), options FileOptions) Source {
	return func(_ context.Context, start Position, emit func(Record) error) error {
		input, err := open()
		if err != nil {
			return err
		}
		recordCount, matcher := 0, options.Selection.newMatcher()
		err = readFile(input, options, func(record Record) error {
			isPathMangled := !record.isExported && hasInvisibleCharacter(record.Path)
			if isPathMangled {
				record.Err = errors.New("the path contains a byte order mark or another invisible character; remove it")
			}
			// A path that is unusable may be a damaged form of a selected one.
			isSelected := matcher.matchPath(record.Path) && isInShard(options.Shard, record.Path)
			if isSelected || isPathMangled || client.ValidatePath(record.Path) != nil {
				if recordCount++; recordCount > start.RecordCount {
					return emit(record)
				}
			}
			clear(record.Value)
			return nil
		})
		return cmp.Or(err, matcher.checkMatches())
	}
}

// hasInvisibleCharacter reports whether path has a byte order mark or a zero-width
// space, or a format character at either end. Elsewhere, some scripts need those.
func hasInvisibleCharacter(path string) bool {
	isFormatCharacter := func(character rune) bool { return unicode.Is(unicode.Cf, character) }
	return strings.ContainsAny(path, byteOrderMark+"\u200b\u2060") || strings.TrimFunc(path, isFormatCharacter) != path
}

// textInput is a file as UTF-8, without a byte order mark.
type textInput struct {
	*bufio.Reader
	isUTF16 bool
}

// validateText returns an error if text is not exactly what the file holds.
func (t textInput) validateText(text []byte) error {
	switch {
	case !utf8.Valid(text):
		return errors.New("the text is not valid UTF-8; save the file as UTF-8, and give binary secrets as value_base64")
	case t.isUTF16 && bytes.ContainsRune(text, utf8.RuneError):
		// The decoder substitutes this character for an unpaired surrogate.
		return errors.New("the text is not valid UTF-16, or contains U+FFFD; save the file as UTF-8")
	}
	return nil
}

// stickyReader repeats its first error, which a [bufio.Reader] reports only once.
type stickyReader struct {
	input io.Reader
	// cause, if set, describes every error other than [io.EOF].
	cause string
	err   error
}

func (r *stickyReader) Read(buffer []byte) (size int, err error) {
	if r.err == nil {
		if size, r.err = r.input.Read(buffer); r.err != nil && r.err != io.EOF && r.cause != "" { //nolint:errorlint // A wrapped io.EOF is a truncation.
			r.err = fmt.Errorf("%s: %s", r.cause, r.err.Error())
		}
	}
	return size, r.err
}

// peekStart returns input and its first bytes. A read error is left for the next read.
func peekStart(input io.Reader) (*bufio.Reader, string) {
	reader := bufio.NewReaderSize(&stickyReader{input: input}, 64<<10)
	start, _ := reader.Peek(sniffSize)
	return reader, string(start)
}

// newTextDecoder returns input in UTF-8, without its byte order mark.
func newTextDecoder(input io.Reader) io.Reader {
	return transform.NewReader(input, unicodeencoding.BOMOverride(transform.Nop))
}

// isEncrypted reports whether start is that of an age file.
func isEncrypted(start string) bool {
	return strings.HasPrefix(start, armor.Header) || strings.HasPrefix(start, ageMagic)
}

// decryptFile returns the plaintext of an age file. Each of its errors but [io.EOF] names damage.
func decryptFile(input io.Reader, identities []age.Identity) (io.Reader, error) {
	const damageMessage = "the encrypted file is truncated or damaged"
	if len(identities) == 0 {
		return nil, errors.New("the file is encrypted with age; name its private key with --identity")
	}
	plaintext, err := age.Decrypt(input, identities...)
	if _, isWrongKey := errors.AsType[*age.NoIdentityMatchError](err); isWrongKey {
		return nil, errors.New("the file is encrypted for another key than that of --identity")
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", damageMessage, err)
	}
	return &stickyReader{input: plaintext, cause: damageMessage}, nil
}

func readFile(input io.Reader, options FileOptions, emit func(Record) error) error {
	reader, start := peekStart(input)
	if isEncrypted(start) {
		if input = reader; strings.HasPrefix(start, armor.Header) {
			input = armor.NewReader(reader)
		}
		plaintext, err := decryptFile(input, options.Identities)
		if err != nil {
			return err
		}
		reader, start = peekStart(plaintext)
	}
	text := textInput{isUTF16: strings.HasPrefix(start, "\xff\xfe") || strings.HasPrefix(start, "\xfe\xff")}
	text.Reader, start = peekStart(newTextDecoder(reader))
	switch start = strings.TrimLeft(start, " \t\r\n"); {
	case strings.HasPrefix(start, "PK\x03\x04") || strings.HasPrefix(start, "\x1f\x8b"):
		return errors.New("the file is a spreadsheet or is compressed; save it as CSV, or decompress it")
	case strings.Contains(start[:min(len(start), 4)], "\x00"):
		return errors.New("line 1: the file is binary, UTF-32, or UTF-16 without a byte order mark; save it as UTF-8")
	case strings.HasPrefix(start, "["):
		return errors.New("line 1: the file is a JSON array, expected one object per line; convert it with jq -c '.[]'")
	case strings.HasPrefix(start, "{"):
		if err := options.CheckUnused(); err != nil {
			return fmt.Errorf(`the file is JSON Lines, where "value_base64" holds an encoded secret: %w`, err)
		}
		return readJSONLines(text, options.refusesBackup, emit)
	default:
		return readCSV(text, start, options.CSVOptions, emit)
	}
}

// decodeBase64 accepts standard base64 with or without padding and line breaks.
func decodeBase64(text string) ([]byte, error) {
	value, err := base64.StdEncoding.Strict().DecodeString(text)
	if err != nil {
		if unpadded, rawErr := base64.RawStdEncoding.Strict().DecodeString(text); rawErr == nil {
			return unpadded, nil
		}
		return nil, fmt.Errorf("the secret is not standard base64: %w", err)
	}
	return value, nil
}
