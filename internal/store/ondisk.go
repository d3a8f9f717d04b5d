package store

import (
	"io"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// After a write has failed, Linux reports that once, to whichever program asks first, and goes on serving the unwritten pages from
// memory. Such a file verifies, and syncs without an error. So the bytes that permit a deletion are read from the disk itself.

// VerifyOnDisk implements Reader.
func (s *Store) VerifyOnDisk(hash manifest.Hash) error {
	e, err := s.findIf(hash, (*entry).isDurable)
	if err != nil {
		return err
	}
	if e.link != nil {
		limit := drivePatience * time.Duration(1+e.slice.Bytes/scanBytes)
		_, err = ctxtime.Within(&e.link.table.drive.Guard, limit, func() (any, error) {
			_, err := verifyInFiles(e.slice, e.link.table.Paths, e.link.Extents)
			return nil, err
		})
		return s.handleError(e, err)
	}
	f, err := os.Open(FileOf(s.Dir(), e.slice).Path)
	if err == nil {
		err = verifyFile(s.throughMedium(e.slice, bypassCache(f)), e.slice)
		f.Close()
	}
	return s.handleError(e, err)
}

// VerifyOnDisk implements Reader.
func (o *Origin) VerifyOnDisk(h manifest.Hash) error {
	err := ErrMissing
	var slice manifest.Slice
	for _, s := range o.served() {
		refs := s.Manifest.Refs(h)
		if len(refs) == 0 || s.drive.Stalled() {
			continue
		}
		index := int(refs[0].Index)
		slice = s.Manifest.Slice(index)
		if _, err = verifyInFiles(slice, s.Paths, s.Manifest.Extents(index)); err == nil {
			return nil
		}
	}
	// A slice that is still sound in memory stays on offer, so that donors can copy it. An ordinary read withdraws any other.
	_ = o.serve(slice, verify)
	return sliceError(h, err)
}

// verifyInFiles verifies a slice that lies in the files which are now at some paths, and returns its chunk hashes.
func verifyInFiles(slice manifest.Slice, paths []string, extents []manifest.Extent) (hashes manifest.ChunkHashes, err error) {
	err = readFromDisk(paths, extents, func(r io.ReaderAt) (err error) {
		hashes, err = hashChunks(r, slice)
		return err
	})
	return hashes, err
}

// hashChunks verifies a slice whose chunk hashes may not be known, as a retired version's are not, and returns those.
func hashChunks(r io.ReaderAt, slice manifest.Slice) (manifest.ChunkHashes, error) {
	var sums []byte
	buf := make([]byte, min(slice.Bytes, max(1, scanBytes/slice.ChunkBytes)*slice.ChunkBytes))
	for start := 0; start < slice.Bytes; start += len(buf) {
		data := buf[:min(len(buf), slice.Bytes-start)]
		if _, err := r.ReadAt(data, int64(start)); err != nil {
			return manifest.ChunkHashes{}, err
		}
		for chunk := range slices.Chunk(data, slice.ChunkBytes) {
			sum := manifest.Sum(chunk)
			sums = append(sums, sum[:]...)
		}
	}
	return slice.VerifyHashes(sums)
}

// readFromDisk calls read with what the disk has of a slice that lies in the files which are now at some paths.
func readFromDisk(paths []string, extents []manifest.Extent, read func(io.ReaderAt) error) error {
	files := make([]io.ReaderAt, len(paths))
	for _, e := range extents {
		if e.File == manifest.Zeros || files[e.File] != nil {
			continue
		}
		f, err := os.Open(paths[e.File])
		if err != nil {
			return err
		}
		defer f.Close()
		files[e.File] = bypassCache(f)
	}
	return read(extentReader[io.ReaderAt]{files, extents})
}
