package store

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Locate returns where a whole slice lies on disk, so that another process can read it. Locate
// opens the file again to read the chunks' hashes, which proves that the file still exists under
// its name.
func (s *Store) Locate(slice manifest.Slice) (manifest.Location, error) {
	l := manifest.Location{Slice: slice}
	if err := s.reopen(slice.Hash); err != nil {
		return l, err
	}
	err := s.use(slice, allChunks(slice), func(h *handle) error {
		l.ChunkHashes = h.hashes.Bytes()
		if link := h.entry.link; link != nil {
			l.Paths = link.table.Paths
			l.Extents = link.Extents
			return nil
		}
		path := FileOf(s.disk.Name(), slice).Path
		l.Paths = []string{path}
		l.Extents = []manifest.Extent{{Length: int64(slice.Bytes)}}
		if !s.Durable(slice.Hash) {
			l.FormerPath = path + unfinishedSuffix
		}
		return nil
	})
	return l, err
}
