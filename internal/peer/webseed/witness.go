package webseed

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// questionLife is how long one question to a file's signed address dates the slices that arrive from it.
const questionLife = 10 * time.Second

// A Witness is a Server that is to show that any member could fetch some slices now. It is for one series of questions.
type Witness struct {
	*Server
	// askedAt holds, for each file, a time before the last request that began at its signed address.
	askedAt []time.Time
	afresh  func() (*Server, error)
}

// NewWitness is like NewServer, but the server is asked as a stranger would ask it.
func NewWitness(client *httprange.Client, m *manifest.Manifest, address string) (*Witness, error) {
	afresh := func() (*Server, error) { return NewServer(client.Stranger(), m, address) }
	server, err := afresh()
	if err != nil {
		return nil, err
	}
	return &Witness{server, slices.Repeat([]time.Time{time.Now()}, len(server.files)), afresh}, nil
}

// Date returns a time after which the signed address has given a slice that has just arrived with the given hashes. The bytes may have
// come over a slow link, or waited in a buffer while the process was stopped. So each file that has not been asked lately is asked
// again from the start, for one of the slice's chunks.
func (w *Witness) Date(ctx context.Context, index int, hashes manifest.ChunkHashes) (time.Time, error) {
	date := time.Now()
	offset := 0
	for _, e := range w.layout.Extents(index) {
		chunk := offset / hashes.Slice().ChunkBytes
		offset += int(e.Length)
		if e.File == manifest.Zeros {
			continue
		}
		// Only the wall clock shows the time for which the machine was asleep.
		if at := w.askedAt[e.File]; max(time.Since(at), time.Since(at.Round(0))) > questionLife {
			now := time.Now()
			if err := w.askAgain(ctx, index, hashes, chunk); err != nil {
				return time.Time{}, err
			}
			w.askedAt[e.File] = now
		}
		if w.askedAt[e.File].Before(date) {
			date = w.askedAt[e.File]
		}
	}
	return date, nil
}

// askAgain verifies one chunk, beginning at the signed address.
func (w *Witness) askAgain(ctx context.Context, index int, hashes manifest.ChunkHashes, chunk int) error {
	// These are new Files, since a request that is still under way could give one of w's its old redirect back.
	server, err := w.afresh()
	if err != nil {
		return err
	}
	offset, length := hashes.Slice().Span(chunk, 1)
	data := make([]byte, length)
	if err := manifest.ReadExtents(server.readers(ctx), w.layout.Extents(index), int64(offset), data); err != nil {
		return err
	}
	_, err = hashes.Verify(chunk, data)
	return err
}
