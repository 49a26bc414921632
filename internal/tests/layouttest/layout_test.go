// Package layouttest checks the imports against the source layout in docs/reference/architecture.md.
package layouttest

import (
	"errors"
	"fmt"
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	moduleRoot   = "../../.."
	modulePrefix = "github.com/wayward-custody/sharevault/"
	// purePrefix starts the directory of each package that performs no I/O.
	purePrefix = "internal/core/"
)

var (
	rowPattern         = regexp.MustCompile("(?m)^\\|`([a-z/]+)`\\|.*\\|(.*)\\|$")
	packageNamePattern = regexp.MustCompile(`[a-z/.]+`)
	ioPackagePattern   = regexp.MustCompile(`^(os|net|log|syscall|golang.org/x/sys)(/|$)`)
	// testPackagePattern matches the packages that no production code may import.
	testPackagePattern = regexp.MustCompile(`test$|^internal/tests(/|$)`)
)

// readLayout returns the package directories of the table in reading order.
func readLayout(t *testing.T) (layout []string) {
	document, err := os.ReadFile(filepath.Join(moduleRoot, "docs/reference/architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(document), "## Source layout")
	for _, row := range rowPattern.FindAllStringSubmatch(section, -1) {
		for _, name := range packageNamePattern.FindAllString(row[2], -1) {
			layout = append(layout, path.Join(row[1], name))
		}
	}
	return layout
}

// readImports maps each production package to the import paths of its production files.
// It reads the files itself, so that a changed import invalidates a cached test result.
func readImports(t *testing.T) map[string][]string {
	imports, context := map[string][]string{}, build.Default
	context.UseAllFiles = true
	for _, root := range []string{"client", "internal"} {
		err := fs.WalkDir(os.DirFS(moduleRoot), root, func(directory string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() || testPackagePattern.MatchString(directory) {
				return err
			}
			source, err := context.ImportDir(filepath.Join(moduleRoot, directory), 0)
			if _, hasNoGoFile := errors.AsType[*build.NoGoError](err); hasNoGoFile {
				return nil
			}
			imports[directory] = source.Imports
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return imports
}

func checkImports(layout []string, imports map[string][]string) (err error) {
	report := func(format string, arguments ...any) { err = errors.Join(err, fmt.Errorf(format, arguments...)) }
	for _, name := range layout {
		if _, exists := imports[name]; !exists {
			report("the table lists %s, which does not exist", name)
		}
	}
	for name, importPaths := range imports {
		index := slices.Index(layout, name)
		if index < 0 {
			report("the table lacks %s", name)
		}
		for _, importPath := range importPaths {
			if imported, isListed := strings.CutPrefix(importPath, modulePrefix); isListed && imported != "topologies" &&
				slices.Index(layout, imported) <= index {
				report("%s imports %s, which does not follow it in the table", name, imported)
			}
			if strings.HasPrefix(name, purePrefix) && ioPackagePattern.MatchString(importPath) {
				report("%s imports %s, but must perform no I/O", name, importPath)
			}
		}
	}
	return err
}

func TestImportsFollowTheSourceLayout(t *testing.T) {
	if err := checkImports(readLayout(t), readImports(t)); err != nil {
		t.Errorf("the imports differ from the source layout in docs/reference/architecture.md:\n%v", err)
	}
}

func TestCheckImportsFindsViolations(t *testing.T) {
	const node, register, fixture = "internal/server/node", "internal/core/register", "internal/tests/seedtest"
	for expected, imports := range map[string]map[string][]string{
		register + " imports " + node: {node: nil, register: {modulePrefix + node}},
		node + " imports " + fixture:  {node: {modulePrefix + fixture}, register: nil},
		register + " imports os":      {node: nil, register: {"os"}},
		"lacks client":                {node: nil, register: nil, "client": nil},
		"lists " + node:               {register: nil},
	} {
		if err := checkImports([]string{node, register}, imports); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("checkImports(%v) = %v, expected %q", imports, err, expected)
		}
	}
}
