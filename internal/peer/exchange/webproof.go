package exchange

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// webProofStepBytes is how much VerifyOnWeb asks for at once. Under a download cap it asks for no more than a second's worth.
const webProofStepBytes = 16 << 20

// VerifyOnWeb downloads some slices from the web server at url, within the download cap, and keeps none of them. It calls sound with
// the index of each that has come whole and right, and when the server was asked for it, until sound returns false. It ends at the
// first request that fails.
func (x *Exchange) VerifyOnWeb(ctx context.Context, m *manifest.Manifest, url string, indexes []int, sound func(index int, askedAt time.Time) (more bool)) error {
	server, err := webseed.NewWitness(x.cfg.Web, m, url)
	if err != nil {
		return err
	}
	ping, err := server.Ping(ctx)
	if err != nil {
		return err
	}
	var pacer webseed.Pacer
	if download, ok := x.cfg.Host.PaceDownload(ping.Server); ok {
		defer download.Close()
		download.Timed(ping.SentAt)
		pacer = download
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	// There is room for all of a step's arrivals, or they would hold the server's slots while Date waited for one.
	maxChunks := 0
	for _, index := range indexes {
		maxChunks = min(maxChunks+m.Slice(index).Chunks(), webProofStepBytes/m.ChunkBytes()+1)
	}
	p := &webProof{x: x, model: m, ctx: ctx, fail: fail, arrivals: make(chan hashedChunk, maxChunks), unfinished: make(map[int]*sliceHashes)}
	session := webseed.NewSession(server.Server, p, pacer)
	running.Go(func() { session.Run(ctx) })

	p.unasked = slices.Compact(slices.Sorted(slices.Values(indexes)))
	for len(p.unasked) > 0 {
		stepBytes := webProofStepBytes
		if limit := x.cfg.Down.state(); limit.BytesPerS > 0 {
			ctxtime.Sleep(ctx, time.Duration(limit.DebtBytes/limit.BytesPerS*float64(time.Second)))
			stepBytes = int(min(limit.BytesPerS, webProofStepBytes))
		}
		request, chunks := p.nextRequest(stepBytes)
		session.Request(request)
		for range chunks {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case c := <-p.arrivals:
				hashes, whole := p.completes(c)
				if !whole {
					continue
				}
				if askedAt, err := server.Date(ctx, c.slice, hashes); err != nil || !sound(c.slice, askedAt) {
					return err
				}
			}
		}
	}
	if p.mismatches > 0 {
		return fmt.Errorf("%d slices from the web server: %w", p.mismatches, manifest.ErrMismatch)
	}
	return nil
}

// A webProof is the state of one call of VerifyOnWeb. Only Arrived and Failed are called from other goroutines.
type webProof struct {
	x        *Exchange
	model    *manifest.Manifest
	ctx      context.Context
	fail     context.CancelCauseFunc
	arrivals chan hashedChunk

	// unasked lists the slices that have yet to be asked for in full, and nextChunk is where the first of them goes on.
	unasked    []int
	nextChunk  int
	unfinished map[int]*sliceHashes
	mismatches int
}

type hashedChunk struct {
	slice, number int
	sum           manifest.Hash
}

// sliceHashes collects the hashes of one slice's chunks.
type sliceHashes struct {
	raw     []byte
	arrived int
}

// nextRequest asks for about the given number of bytes, and for at least one chunk.
func (p *webProof) nextRequest(bytes int) (r *wire.Request, chunks int) {
	r = new(wire.Request)
	for wanted := max(bytes/p.model.ChunkBytes(), 1); chunks < wanted && len(p.unasked) > 0; {
		index := p.unasked[0]
		total := p.model.Slice(index).Chunks()
		count := min(total-p.nextChunk, wanted-chunks)
		r.Asks = append(r.Asks, wire.Ask{Ref: p.model.Ref(index), Chunks: manifest.ChunkRange(p.nextChunk, count), Class: wire.ClassExtra})
		chunks += count
		if p.nextChunk += count; p.nextChunk == total {
			p.unasked = p.unasked[1:]
			p.nextChunk = 0
		}
	}
	return r, chunks
}

// completes notes a chunk, and reports whether its slice is now whole and right.
func (p *webProof) completes(c hashedChunk) (manifest.ChunkHashes, bool) {
	slice := p.model.Slice(c.slice)
	hashes := p.unfinished[c.slice]
	if hashes == nil {
		hashes = &sliceHashes{raw: make([]byte, slice.Chunks()*manifest.HashBytes)}
		p.unfinished[c.slice] = hashes
	}
	copy(hashes.raw[c.number*manifest.HashBytes:], c.sum[:])
	if hashes.arrived++; hashes.arrived < slice.Chunks() {
		return manifest.ChunkHashes{}, false
	}
	delete(p.unfinished, c.slice)
	verified, err := slice.VerifyHashes(hashes.raw)
	if err != nil {
		p.mismatches++
	}
	return verified, err == nil
}

// Arrived implements webseed.Receiver.
func (p *webProof) Arrived(c webseed.Chunk) {
	p.x.webBytes.Add(int64(len(c.Data)))
	p.x.countReceived(len(c.Data))
	select {
	case p.arrivals <- hashedChunk{c.Slice, c.Number, manifest.Sum(c.Data)}:
	case <-p.ctx.Done():
	}
}

// Failed implements webseed.Receiver.
func (p *webProof) Failed(_ int, _ manifest.ChunkSet, err error) { p.fail(err) }
