package layering_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/voskar-cloud/revstore/"

var repository = os.DirFS("../..")

func TestImportsPointDownwardInPackageTable(t *testing.T) {
	rowIndexes, imports := readRowIndexes(t), readImports(t)
	for name := range rowIndexes {
		assert.NotNil(t, imports[name], "the table lists %s, which does not exist", name)
	}
	for name, importedNames := range imports {
		assert.Contains(t, rowIndexes, name, "the table lacks package %s", name)
		for imported, filePath := range importedNames {
			if imported != name && rowIndexes[imported] <= rowIndexes[name] {
				t.Errorf("%s imports %s, which is not in a later row than %s", filePath, imported, name)
			}
		}
	}
}

// readRowIndexes returns the row of each name in the first column of the table under the heading Packages.
func readRowIndexes(t *testing.T) map[string]int {
	page, err := fs.ReadFile(repository, "docs/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	rowIndexes := map[string]int{}
	for index, row := range regexp.MustCompile("(?m)^\\| `([^|]+)` \\|").FindAllStringSubmatch(section, -1) {
		for name := range strings.SplitSeq(row[1], "`, `") {
			rowIndexes[name] = index
		}
	}
	return rowIndexes
}

// readImports maps each package to the packages that it imports, each with one importing file. It covers every build
// constraint, and omits tests, the generated packages under api/, and the embedded manifests.
func readImports(t *testing.T) map[string]map[string]string {
	imports := map[string]map[string]string{}
	addFile := func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, filePath)
		require.NoError(t, err)
		file, err := parser.ParseFile(token.NewFileSet(), filePath, source, parser.ImportsOnly)
		require.NoError(t, err)
		name := getTopLevelName(filePath)
		if imports[name] == nil {
			imports[name] = map[string]string{}
		}
		for _, spec := range file.Imports {
			importPath, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix)
			if isInModule && !strings.HasPrefix(importPath, "api/") && importPath != "deploy" {
				imports[name][getTopLevelName(importPath)] = filePath
			}
		}
		return nil
	}
	require.NoError(t, fs.WalkDir(repository, "internal", addFile))
	require.NoError(t, fs.WalkDir(repository, "client", addFile))
	return imports
}

// getTopLevelName returns "storage" for the path "internal/storage/segment", and "client" for "client".
func getTopLevelName(path string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(path, "internal/"), "/")
	return name
}
