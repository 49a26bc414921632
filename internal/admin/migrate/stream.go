package migrate

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"filippo.io/age"
)

// Stream is an input that can be read only once, such as a pipe. If it is a backup or is encrypted,
// it is spooled, so that damage at its end is found before its first record is imported.
//
// The spool is a temporary file without a name, encrypted under a key that exists only in memory.
type Stream struct {
	input io.Reader
	spool *os.File
	key   *age.HybridIdentity
}

// OpenStream reads input to its end if it must be spooled.
func OpenStream(input io.Reader) (*Stream, error) {
	reader, start := peekStart(input)
	stream := &Stream{input: reader}
	if !isEncrypted(start) && !mayBeBackup(start) {
		return stream, nil
	}
	if err := stream.writeSpool(); err != nil {
		return nil, errors.Join(fmt.Errorf("copy the input to a temporary file in TMPDIR: %w", err), stream.Close())
	}
	return stream, nil
}

// mayBeBackup reports whether start, the first sniffSize bytes of a stream, has a header or a record
// of a backup, or is cut before the end of a first line that may be JSON.
func mayBeBackup(start string) bool {
	_, text := peekStart(newTextDecoder(strings.NewReader(start)))
	firstLine, _, isComplete := strings.Cut(strings.TrimLeft(text, " \t\r\n"), "\n")
	return strings.Contains(text, backupHeaderPrefix) || backupRecordPattern.MatchString(text) ||
		len(start) == sniffSize && !isComplete && (firstLine == "" || firstLine[0] == '{')
}

func (s *Stream) writeSpool() (err error) {
	if s.key, err = age.GenerateHybridIdentity(); err != nil {
		return err
	}
	if s.spool, err = os.CreateTemp("", "sharevault-import-*"); err != nil {
		return err
	}
	if err := os.Remove(s.spool.Name()); err != nil {
		return err
	}
	encrypted, err := age.Encrypt(s.spool, s.key.Recipient())
	if err != nil {
		return err
	}
	if _, err := io.Copy(encrypted, s.input); err != nil {
		return err
	}
	return encrypted.Close()
}

// IsSpooled reports whether [Stream.OpenReader] may be called more than once.
func (s *Stream) IsSpooled() bool { return s.spool != nil }

// OpenReader returns the content from its start.
func (s *Stream) OpenReader() (io.Reader, error) {
	if !s.IsSpooled() {
		return s.input, nil
	}
	return age.Decrypt(io.NewSectionReader(s.spool, 0, math.MaxInt64), s.key)
}

// NewSource returns the records of the stream. Unless it is spooled, they end before the header of a backup.
func (s *Stream) NewSource(options FileOptions) Source {
	options.refusesBackup = !s.IsSpooled()
	return NewFileSource(s.OpenReader, options)
}

// Close frees the spool.
func (s *Stream) Close() error {
	if !s.IsSpooled() {
		return nil
	}
	return s.spool.Close()
}
