package node

import (
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// publishedFrom returns the listed and staged versions that this machine's operator has published from a file. If there are none, it
// returns the retired versions that the seed has served from it.
func (c Config) publishedFrom(path string) []manifest.Hash {
	var versions []manifest.Hash
	find := func(files map[manifest.Hash][]string) {
		for version, paths := range files {
			if slices.Contains(paths, path) || store.IsAmongFiles(path, paths) {
				versions = append(versions, version)
			}
		}
	}
	if c.OperatorDir != "" {
		find(publish.ModelFiles(c.OperatorDir))
	}
	if versions == nil && c.SeedDir != "" {
		find(store.OpenServed(filepath.Join(c.SeedDir, servedDir)).Files())
	}
	return versions
}
