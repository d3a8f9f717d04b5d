package webseed

import (
	"context"
	"fmt"
	"io"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// versions returns the version of each of the model's files, or an error unless all are there with their published sizes.
// It follows the redirects afresh, since a CDN's address outlives the file's deletion from a hub.
func (s *Server) versions(ctx context.Context) ([]httprange.Version, error) {
	versions := make([]httprange.Version, len(s.files))
	for i, file := range s.files {
		file.ForgetRedirect()
		answer, err := s.firstByte(ctx, i)
		if err != nil {
			return nil, err
		}
		versions[i] = answer.Version
	}
	return versions, nil
}

// checkSlice fetches a whole slice of the Server's model, and returns an error unless it matches the manifest.
// The bytes are not kept, and count as the client's overhead.
func (s *Server) checkSlice(ctx context.Context, m *manifest.Manifest, index int) error {
	files := s.readers(ctx)
	slice := m.Slice(index)
	buf := make([]byte, min(slice.Bytes, slice.ChunkBytes*max(1, maxRequestBytes/slice.ChunkBytes)))
	var hashes []byte
	for offset := 0; offset < slice.Bytes; offset += len(buf) {
		data := buf[:min(len(buf), slice.Bytes-offset)]
		if err := manifest.ReadExtents(files, m.Extents(index), int64(offset), data); err != nil {
			return err
		}
		hashes = append(hashes, manifest.Cut(data, slice.ChunkBytes).Bytes()...)
	}
	if _, err := slice.VerifyHashes(hashes); err != nil {
		return fmt.Errorf("%w: it has the published size, but other weights", errOtherFile)
	}
	return nil
}

// A fileReader reads one of a Server's files, with a request for each read.
type fileReader struct {
	ctx    context.Context
	server *Server
	file   int
}

func (s *Server) readers(ctx context.Context) []fileReader {
	files := make([]fileReader, len(s.files))
	for i := range files {
		files[i] = fileReader{ctx: ctx, server: s, file: i}
	}
	return files
}

func (r fileReader) ReadAt(p []byte, offset int64) (int, error) {
	body, err := r.server.get(r.ctx, manifest.Extent{File: r.file, Offset: offset, Length: int64(len(p))})
	if err != nil {
		return 0, err
	}
	defer body.Close()
	n, err := io.ReadFull(body, p)
	r.server.files[r.file].Waste(n)
	return n, err
}
