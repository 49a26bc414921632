package repairbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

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
	name := fmt.Sprintf("secrets-%dx%d-members-%010b-%x", g.SecretCount, g.VersionCount, g.Members, signature.Value[:4])
	g.seedDirectory = filepath.Join(g.CacheDirectory, name)
	if _, err := os.Stat(g.seedDirectory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.MkdirAll(g.CacheDirectory, 0o700), g.seedDisks(ctx)); err != nil {
		return err
	}
	incomplete, err := os.MkdirTemp(g.CacheDirectory, "incomplete-")
	if err == nil {
		err = moveDisks(incomplete, g.Directory, g.Members)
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
	if g.CacheDirectory == g.Directory && g.isDriver() && len(g.Scenarios)*g.RepeatCount == 1 {
		// A copy would double the disk use of the only run.
		return moveDisks(g.Directory, g.seedDirectory, placement.MemberSet(0).Add(member))
	}
	return cloneDisks(g.Directory, g.seedDirectory, placement.MemberSet(0).Add(member))
}

func moveDisks(destination, source string, members placement.MemberSet) (err error) {
	for member := range members.All() {
		for _, name := range []string{getMemberName(member), getMemberName(member) + nodeKeySuffix} {
			err = errors.Join(err, os.Rename(filepath.Join(source, name), filepath.Join(destination, name)))
		}
	}
	return err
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

// cloneFile makes a copy, because a node overwrites obsolete items in its segments.
func cloneFile(destination, source, name string) error {
	input, err := os.Open(filepath.Join(source, name))
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(filepath.Join(destination, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}
