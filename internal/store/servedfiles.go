package store

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Files returns the paths of each version's files.
func (s *Served) Files() map[manifest.Hash][]string {
	files := make(map[manifest.Hash][]string)
	for _, version := range s.list() {
		files[version.Manifest.Hash()] = version.Paths
	}
	return files
}
