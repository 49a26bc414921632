package audit

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"sharevault/internal/atomicfile"
	"sharevault/internal/codec"
	"sharevault/internal/msglog"
)

const (
	stateFormatVersion = 1
	// stateFile holds a savedState and its SHA-256 digest.
	stateFile = "audit.state"
	// Subdirectories with these prefixes hold shards.
	generationPrefix = "facts-"
	spillPrefix      = "sharevault-audit-"
)

// savedState is what a later run needs, apart from the facts in the shards.
type savedState struct {
	FormatVersion int
	// SaltDigest identifies the cluster.
	SaltDigest [sha256.Size]byte
	// Generation names the subdirectory of the shards.
	Generation   string
	ShardDigests [shardCount][sha256.Size]byte
	Chains       map[msglog.ChainID]chainState
	Gaps         []gap
}

// stateDirectory is a locked directory in which next replaces previous atomically.
type stateDirectory struct {
	directory      string
	lock           *os.File
	previous, next savedState
}

// openState loads the saved chains and gaps into a. It returns nil without a state directory.
func (a *auditor) openState() (*stateDirectory, error) {
	if a.options.StateDirectory == "" {
		return nil, nil //nolint:nilnil // The state is optional.
	}
	s := &stateDirectory{directory: a.options.StateDirectory}
	s.next = savedState{FormatVersion: stateFormatVersion, SaltDigest: sha256.Sum256(a.options.Map.Salt), Chains: map[msglog.ChainID]chainState{}}
	if err := s.loadState(); err != nil {
		if s.lock != nil {
			err = errors.Join(err, s.lock.Close())
		}
		return nil, fmt.Errorf("open audit state in %s: %w", s.directory, err)
	}
	for id, state := range s.previous.Chains {
		a.chains[id] = &chain{chainState: state, id: id}
	}
	a.gaps = s.previous.Gaps
	return s, nil
}

func (s *stateDirectory) loadState() (err error) {
	if err = os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	if s.lock, err = os.Open(s.directory); err != nil {
		return err
	}
	if err = syscall.Flock(int(s.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another audit holds the lock: %w", err)
	}
	if _, err = loadDocument(filepath.Join(s.directory, stateFile), &s.previous); err == nil {
		if s.previous.FormatVersion != stateFormatVersion || s.previous.SaltDigest != s.next.SaltDigest {
			return fmt.Errorf("state has format version %d or another cluster map, expected version %d", s.previous.FormatVersion, stateFormatVersion)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	generation, err := os.MkdirTemp(s.directory, generationPrefix)
	s.next.Generation = filepath.Base(generation)
	return err
}

// closeState removes all shards that the state file does not name. s may be nil.
func (s *stateDirectory) closeState() {
	if s == nil {
		return
	}
	// The next run removes whatever remains after an error.
	entries, _ := os.ReadDir(s.directory)
	for _, entry := range entries {
		if name := entry.Name(); name != s.previous.Generation && (strings.HasPrefix(name, generationPrefix) || strings.HasPrefix(name, spillPrefix)) {
			_ = os.RemoveAll(filepath.Join(s.directory, name))
		}
	}
	_ = s.lock.Close()
}

// stateShard writes one shard of the next generation. A nil stateShard discards facts.
type stateShard struct {
	writer *bufio.Writer
	buffer []byte
}

func (s *stateShard) addFact(key factKey, kind factKind, body codec.Message) {
	if s != nil {
		s.buffer = appendFact(s.buffer[:0], key, kind, body)
		_, _ = s.writer.Write(s.buffer) // Flush returns the first error.
	}
}

// rewriteShard passes the verified previous version of shard, if there is one, and
// its next version to rewrite.
func (s *stateDirectory) rewriteShard(shard int, rewrite func(savedFiles []string, output *stateShard) error) error {
	var savedFiles []string
	if s.previous.Generation != "" {
		savedFiles = []string{getShardFile(filepath.Join(s.directory, s.previous.Generation), shard)}
		if err := verifyFileDigest(savedFiles[0], s.previous.ShardDigests[shard]); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(getShardFile(filepath.Join(s.directory, s.next.Generation), shard), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	hash := sha256.New()
	output := &stateShard{writer: bufio.NewWriterSize(io.MultiWriter(file, hash), 64<<10)}
	err = errors.Join(rewrite(savedFiles, output), output.writer.Flush(), file.Sync(), file.Close())
	hash.Sum(s.next.ShardDigests[shard][:0])
	return err
}

func verifyFileDigest(name string, expected [sha256.Size]byte) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if !bytes.Equal(hash.Sum(nil), expected[:]) {
		return fmt.Errorf("saved shard %s does not match its digest", name)
	}
	return nil
}

// saveState commits the next generation, and lists the segments that it replaces.
func (a *auditor) saveState(s *stateDirectory) error {
	s.next.Gaps = a.gaps
	var prunable []string
	for id, current := range a.chains {
		s.next.Chains[id] = current.chainState
		lives := a.lives[current.Owner.getSubject()]
		for index, copies := range current.segments {
			// A node links its next life to the last segment of its last chain.
			isLink := current.Owner.isNode() && current == lives[len(lives)-1] && index == len(current.segments)-1
			if !isLink && (current.IsFinished || copies[0].Index < current.NextSegment) {
				for _, segment := range copies {
					prunable = append(prunable, segment.File)
				}
			}
		}
	}
	if err := atomicfile.SyncDirectory(filepath.Join(s.directory, s.next.Generation)); err != nil {
		return err
	}
	if err := saveDocument(filepath.Join(s.directory, stateFile), &s.next); err != nil {
		return err
	}
	slices.Sort(prunable)
	s.previous, a.report.PrunableFiles = s.next, prunable
	return nil
}

// saveDocument writes the gob encoding of document, and its SHA-256 digest.
func saveDocument(file string, document any) error {
	var content bytes.Buffer
	if err := gob.NewEncoder(&content).Encode(document); err != nil {
		return err
	}
	digest := sha256.Sum256(content.Bytes())
	return atomicfile.Write(file, append(content.Bytes(), digest[:]...))
}

// loadDocument reverses saveDocument, and returns the digest.
func loadDocument(file string, document any) (digest [sha256.Size]byte, err error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return digest, err
	}
	size := max(len(content)-sha256.Size, 0)
	if digest = sha256.Sum256(content[:size]); !bytes.Equal(digest[:], content[size:]) {
		return digest, fmt.Errorf("%s does not match its digest", file)
	}
	return digest, gob.NewDecoder(bytes.NewReader(content)).Decode(document)
}
