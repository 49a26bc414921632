package repairbench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// prepareSeeds sets seedDirectory, and seeds the local members there unless an earlier run has.
func (g *group) prepareSeeds(ctx context.Context) error {
	// Another build may store another format, and another writer signs other records.
	executable, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return err
	}
	signature, _ := g.signer.SignMessage(executable)
	name := fmt.Sprintf("secrets-%d-members-%010b-%x", g.SecretCount, g.Members, signature.Value[:4])
	g.seedDirectory = filepath.Join(g.CacheDirectory, name)
	if _, err := os.Stat(g.seedDirectory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.MkdirAll(g.CacheDirectory, 0o700), g.seedDisks(ctx)); err != nil {
		return err
	}
	incomplete, err := os.MkdirTemp(g.CacheDirectory, "incomplete-")
	if err == nil {
		err = cloneDisks(incomplete, g.Directory, g.Members)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(incomplete))
	}
	return os.Rename(incomplete, g.seedDirectory)
}

// restoreMember gives a stopped member its seeded disk and first incarnation.
func (g *group) restoreMember(member placement.MemberIndex) error {
	directory := g.getNodeSettings(member).DataDirectory
	err := errors.Join(os.RemoveAll(directory), os.RemoveAll(directory+replacedSuffix), g.createMember(member, 1))
	if err != nil {
		return err
	}
	return cloneDisks(g.Directory, g.seedDirectory, placement.MemberSet(0).Add(member))
}

// cloneDisks clones the data directories and node keys of members.
func cloneDisks(destination, source string, members placement.MemberSet) error {
	for member := range members.All() {
		directory := getMemberName(member)
		entries, err := os.ReadDir(filepath.Join(source, directory))
		err = errors.Join(err, os.Mkdir(filepath.Join(destination, directory), 0o700), cloneFile(destination, source, directory+nodeKeySuffix))
		for _, entry := range entries {
			err = errors.Join(err, cloneFile(destination, source, filepath.Join(directory, entry.Name())))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// cloneFile links a segment, which no later life modifies, and copies any other file.
func cloneFile(destination, source, name string) error {
	if strings.HasPrefix(filepath.Base(name), "segment-") {
		return os.Link(filepath.Join(source, name), filepath.Join(destination, name))
	}
	content, err := os.ReadFile(filepath.Join(source, name))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(destination, name), content, 0o600)
}
