package accesslog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// maxLineSize exceeds the longest record.
const maxLineSize = 256 << 10

// File is one file of a log.
type File struct {
	Directory string
	Number    int64
}

// ListFiles returns the files in directory, oldest first.
func ListFiles(directory string) (files []File, err error) {
	numbers, err := listFileNumbers(directory)
	for _, number := range numbers {
		files = append(files, File{Directory: directory, Number: number})
	}
	return files, err
}

// IsFileName reports whether name is the base name of a file of a log.
func IsFileName(name string) bool { return fileNamePattern.MatchString(name) }

func (f File) String() string { return getFilePath(f.Directory, f.Number) }

// ReadFile returns the content of the file name, which may be a compressed file of a log.
func ReadFile(name string) ([]byte, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	source, err := decodeFile(file)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(source)
}

func decodeFile(file *os.File) (io.Reader, error) {
	if strings.HasSuffix(file.Name(), compressedSuffix) {
		return gzip.NewReader(file)
	}
	return file, nil
}

// openLongestCopy prefers the compressed file, which is always complete. The plain one may have been copied while it
// was active. A compression creates the second name before it removes the first, possibly between two attempts.
func (f File) openLongestCopy() (file *os.File, err error) {
	for _, suffix := range []string{compressedSuffix, "", compressedSuffix} {
		if file, err = os.Open(f.String() + suffix); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return file, err
}

// visitLines passes each line to visit until that returns false. It skips an incomplete last line, whose request
// has had no response.
func (f File) visitLines(visit func(line []byte) (bool, error)) error {
	file, err := f.openLongestCopy()
	if err != nil {
		return err
	}
	defer file.Close()
	source, err := decodeFile(file)
	if err != nil {
		return err
	}
	reader := bufio.NewReaderSize(source, maxLineSize)
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		isContinued := false
		if err == nil {
			isContinued, err = visit(line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		} else if !isContinued {
			return nil
		}
	}
}

var errMalformed = errors.New("it is not a record")

// ReadFirstRecord returns the zero record if f has none.
func (f File) ReadFirstRecord() (Record, error) {
	var first Record
	err := f.visitLines(func(line []byte) (bool, error) {
		if json.Unmarshal(line, &first) != nil {
			return false, errMalformed
		}
		return false, nil
	})
	return first, err
}

// FindRecords returns the records of path, even with an error. It decodes only those, and checks the others for
// the damage that a disk causes.
func (f File) FindRecords(path string) (records []Record, err error) {
	member := appendString(nil, `,"path":`, path)
	err = f.visitLines(func(line []byte) (bool, error) {
		if !bytes.HasPrefix(line, []byte(`{"time":"`)) || !bytes.HasSuffix(line, []byte("}\n")) ||
			bytes.IndexByte(line, 0) >= 0 {
			return false, errMalformed
		}
		if bytes.Contains(line, member) {
			var record Record
			if json.Unmarshal(line, &record) != nil {
				return false, errMalformed
			}
			records = append(records, record)
		}
		return true, nil
	})
	return records, err
}
