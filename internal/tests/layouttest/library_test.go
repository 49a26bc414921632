package layouttest

import (
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const libraryPath = modulePrefix + "client"

// listLibraryPackages maps the library and each of its dependencies to the file with its export data.
func listLibraryPackages(t *testing.T) map[string]string {
	readImports(t) // A changed source file must invalidate a cached result.
	output, err := exec.Command("go", "list", "-deps", "-export", "-f", "{{.ImportPath}} {{.Export}}", libraryPath).Output()
	require.NoError(t, err)
	exportFiles := map[string]string{}
	for line := range strings.Lines(string(output)) {
		importPath, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exportFiles[importPath] = file
	}
	return exportFiles
}

func TestLibraryLinksNoStorageEngine(t *testing.T) {
	packages := listLibraryPackages(t)
	require.Contains(t, packages, modulePrefix+"internal/storage/msglog", "every client writes a message log")
	for importPath := range packages {
		if name, isStorage := strings.CutPrefix(importPath, modulePrefix+"internal/storage/"); isStorage {
			require.NotContains(t, []string{"store", "replica"}, name)
		}
	}
}

// listExposedTypes returns the types that a user of declaration can name or obtain.
func listExposedTypes(declaration types.Object) []types.Type {
	named, isNamed := declaration.Type().(*types.Named)
	if _, isType := declaration.(*types.TypeName); !isType || !isNamed {
		return []types.Type{declaration.Type(), types.Unalias(declaration.Type())}
	}
	var exposed []types.Type
	for method := range types.NewMethodSet(types.NewPointer(named)).Methods() {
		if method.Obj().Exported() {
			exposed = append(exposed, method.Type())
		}
	}
	structure, isStruct := named.Underlying().(*types.Struct)
	if !isStruct {
		return append(exposed, named.Underlying())
	}
	for field := range structure.Fields() {
		if field.Exported() || field.Embedded() {
			exposed = append(exposed, field.Type())
		}
	}
	return exposed
}

func TestLibraryExposesNoInternalType(t *testing.T) {
	exportFiles := listLibraryPackages(t)
	library, err := importer.ForCompiler(token.NewFileSet(), "gc", func(importPath string) (io.ReadCloser, error) {
		return os.Open(exportFiles[importPath])
	}).Import(libraryPath)
	require.NoError(t, err)
	require.NotNil(t, library.Scope().Lookup("Client"))
	for _, name := range library.Scope().Names() {
		if declaration := library.Scope().Lookup(name); declaration.Exported() {
			for _, exposed := range listExposedTypes(declaration) {
				require.NotContains(t, types.TypeString(exposed, nil), "/internal/", "client.%s", name)
			}
		}
	}
}
