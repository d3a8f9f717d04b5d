package publish

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// ModelFiles returns the paths of the files from which each version in an operator's folder was published. It needs no key, and leaves
// out the records that it cannot read.
func ModelFiles(dir string) map[manifest.Hash][]string {
	files := make(map[manifest.Hash][]string)
	entries, _ := os.ReadDir(filepath.Join(dir, ModelsDir)) // Most data folders are no operator's.
	for _, entry := range entries {
		var version manifest.Hash
		if name, isList := strings.CutSuffix(entry.Name(), filesSuffix); !isList || version.UnmarshalText([]byte(name)) != nil {
			continue
		}
		var paths []string
		if list, err := os.ReadFile(filepath.Join(dir, ModelsDir, entry.Name())); err == nil && json.Unmarshal(list, &paths) == nil {
			files[version] = paths
		}
	}
	return files
}
