package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A backup is an age file of JSON Lines: backupHeader, one backupRecord or backupOmission per secret in byte order
// of the paths, and a trailer. The trailer marks the end of a backup that was decrypted beforehand.
const (
	backupHeaderPrefix = `{"format":"sharevault-backup",`
	backupHeader       = backupHeaderPrefix + `"format_version":4}`
	// backupHeaderV3 starts a backup whose records have no incarnation and no time of their put.
	backupHeaderV3 = backupHeaderPrefix + `"format_version":3}`
	// backupHeaderV2 starts a backup whose records have no settings.
	backupHeaderV2 = backupHeaderPrefix + `"format_version":2}`
	// backupHeaderV1 starts a backup that has no trailer.
	backupHeaderV1      = backupHeaderPrefix + `"format_version":1}`
	backupTrailerPrefix = backupHeaderPrefix + `"secret_count":`
	// backupOmissionPrefix starts a line that encodes a backupOmission.
	backupOmissionPrefix = backupHeaderPrefix + `"omitted":`
)

// backupOmission is what an export has skipped: one path, or the key ranges that it could not list.
type backupOmission struct {
	Path           string `json:"path,omitempty"`
	UnlistedRanges []int  `json:"unlisted_ranges,omitempty"`
}

func (o backupOmission) formatLine() string {
	encoded, _ := json.Marshal(o) // Strings and integers always have an encoding.
	return fmt.Sprintf("%s%s}\n", backupOmissionPrefix, encoded)
}

// parseOmission returns the record that reports the omission in text, which is the lineNumber-th line of its file.
func parseOmission(text []byte, lineNumber int) Record {
	var line struct{ Omitted backupOmission }
	err := json.Unmarshal(text, &line)
	record := Record{Line: lineNumber, Path: line.Omitted.Path, isExported: true}
	switch {
	case err != nil:
		record.Err = errors.New("the backup is damaged: the line is no JSON object")
	case record.Path != "":
		record.Err = fmt.Errorf("%w: the export skipped %q", ErrDamagedSource, record.Path)
	default:
		record.Err = newUnlistedRangesError(line.Omitted.UnlistedRanges)
	}
	return record
}

func newUnlistedRangesError(ranges []int) error {
	return fmt.Errorf("%w: the export could not list the key ranges %v, so it may lack their changes", ErrDamagedSource, ranges)
}

// backupRecordPattern matches the start of a line that encodes a backupRecord.
var backupRecordPattern = regexp.MustCompile(`(?m)^\{"path":".*","version":\d+,"created_time":"`)

var errNoTrailer = errors.New(`the backup is truncated: it lacks its last line, which has the member "secret_count"`)

var errUnverifiedBackup = errors.New("a backup starts after other records of a pipe, and so cannot be checked first; import it separately")

func formatBackupTrailer(secretCount int) string {
	return fmt.Sprintf("%s%d}", backupTrailerPrefix, secretCount)
}

// backupFraming checks the headers and trailers of a file, which may hold several backups.
type backupFraming struct {
	refusesHeader  bool
	expectsTrailer bool
	// hasSettings is true within a backup, if a record without settings stands for their defaults.
	hasSettings bool
	recordCount int
}

// addMarker takes a line that starts with backupHeaderPrefix.
func (f *backupFraming) addMarker(line string) error {
	switch {
	case line == backupHeader || line == backupHeaderV3 || line == backupHeaderV2 || line == backupHeaderV1:
		if f.refusesHeader {
			return errUnverifiedBackup
		}
		err := f.checkEnd()
		*f = backupFraming{expectsTrailer: line != backupHeaderV1, hasSettings: line == backupHeader || line == backupHeaderV3}
		return err
	case strings.Contains(line, `,"segment":`):
		return errors.New("the file is one segment of a backup; import its directory")
	case !strings.HasPrefix(line, backupTrailerPrefix):
		return errors.New("the backup is damaged, or has another format version than 1 to 4")
	case !f.expectsTrailer:
		return errors.New("the backup is damaged: it has a last line, but lacks its first line")
	case line != formatBackupTrailer(f.recordCount):
		return fmt.Errorf(`the backup is truncated or damaged: it has %d records, which differs from its "secret_count"`, f.recordCount)
	}
	f.expectsTrailer, f.hasSettings = false, false
	return nil
}

func (f *backupFraming) checkEnd() error {
	if f.expectsTrailer {
		return errNoTrailer
	}
	return nil
}
