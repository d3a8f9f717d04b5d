package store

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Locate returns where a whole slice lies, for another process to read. It opens the file afresh for
// the chunks' hashes, so a slice that can be read from there could also be read after a restart.
func (s *Store) Locate(slice manifest.Slice) (manifest.Location, error) {
	s.forgetHandle(slice.Hash)
	l := manifest.Location{Slice: slice}
	err := s.use(slice.Hash, allChunks(slice), func(h *handle) error {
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
