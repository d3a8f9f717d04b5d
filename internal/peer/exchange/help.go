package exchange

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Neighbours' wishes make a node fetch slices that it has no use for itself. The scheduler bounds
// how much. This file bounds where they go: into free room on the disk, or else into memory.

const (
	// maxTransitBytes bounds the slices that are kept only in memory.
	maxTransitBytes = 256 << 20
	// A chatter stores this many slices for others, and then one more each guestSliceEvery.
	guestSlices     = 256
	guestSliceEvery = time.Minute
	// A donor gave its disk for others' sake, but the last of it is for repairs: one part in repairReserve.
	repairReserve = 20
	// fullDiskRest is how long nothing is stored for others after the disk has refused a slice.
	fullDiskRest = time.Minute

	manifestTimeout = 30 * time.Second
)

var errNotInTransit = errors.New("the chunks are no longer in memory")

func newGuestBudget() *rate.Limiter { return rate.NewLimiter(rate.Every(guestSliceEvery), guestSlices) }

// Fits leaves at least as much room again for the node's own needs.
func (x facts) Fits(bytes int64) bool {
	if x.cfg.Store == nil || time.Since(x.diskFullAt) < fullDiskRest {
		return false
	}
	if x.role == wire.Donor {
		_, capBytes := x.cfg.Store.Usage()
		return x.cfg.Store.Fits(2*bytes + capBytes/repairReserve)
	}
	return x.guestBudget.Tokens() >= 1 && x.cfg.Store.Fits(2*bytes)
}

// chargeGuest takes a slice that has been given room on the disk out of the budget, unless it is for this node's own use.
func (x *Exchange) chargeGuest(ref manifest.Ref) {
	_, claimed := x.sched.Wanted(ref)
	likely := slices.ContainsFunc(x.likely[ref.Model], func(use wire.Demand) bool { return use.Index == ref.Index })
	if !claimed && !likely && !x.sched.Fills(ref) {
		x.guestBudget.Reserve() // it may go into debt, for the slices that were already on their way
	}
}

// openInTransit makes room in memory for a slice that is only to be passed on.
func (x *Exchange) openInTransit(ref manifest.Ref, hashes manifest.ChunkHashes) {
	bytes := hashes.Slice().Bytes
	for _, in := range x.incoming {
		if in.inTransit() {
			bytes += in.hashes.Slice().Bytes
		}
	}
	if bytes > maxTransitBytes {
		x.sched.NoRoom(ref)
		return
	}
	x.incoming[ref] = &incoming{hashes: hashes, memory: make([][]byte, hashes.Slice().Chunks())}
	x.sched.Opened(ref, manifest.ChunkSet{})
}

func (in *incoming) inTransit() bool { return in.memory != nil }

// splitChunks copies a run, one chunk to an element.
func splitChunks(run manifest.Run) (chunks [][]byte) {
	for chunk := range slices.Chunk(run.Bytes(), run.Slice().ChunkBytes) {
		chunks = append(chunks, slices.Clone(chunk))
	}
	return chunks
}

// transitReader reads a slice in transit, as a store would.
type transitReader struct {
	*Exchange
	ref manifest.Ref
}

// snapshot returns the slice's hashes and some of its chunks, which never change.
func (r transitReader) snapshot(first, count int) (manifest.ChunkHashes, [][]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	in := r.incoming[r.ref]
	if in == nil || !in.inTransit() || !manifest.ChunkRange(first, count).Minus(in.have).Empty() {
		return manifest.ChunkHashes{}, nil, errNotInTransit
	}
	return in.hashes, slices.Clone(in.memory[first : first+count]), nil
}

func (r transitReader) Hashes(manifest.Slice) (manifest.ChunkHashes, error) {
	hashes, _, err := r.snapshot(0, 0)
	return hashes, err
}

func (r transitReader) ReadChunks(_ manifest.Slice, first, count int, buf []byte) ([]byte, error) {
	_, chunks, err := r.snapshot(first, count)
	buf = buf[:0]
	for _, chunk := range chunks {
		buf = append(buf, chunk...)
	}
	return buf, err
}

// learnModel fetches the manifest of a listed model that a neighbour wishes for, so that
// its next wish can be met. However many wishes come, there is one attempt at a time.
func (x *Exchange) learnModel(id manifest.ModelID) {
	if x.learning || x.role != wire.Chatter || !x.helps() {
		return
	}
	for _, entry := range x.cfg.Metadata.Missing() {
		if entry.Manifest.ModelID() != id {
			continue
		}
		x.learning = true
		effects{x}.background(manifestTimeout, func(ctx context.Context) {
			if _, err := x.cfg.Trackers.Model(ctx, entry.Name); err != nil {
				x.cfg.Log.Debug("no manifest for a neighbour's wish", "model", entry.Name, "err", err)
				<-ctx.Done() // to space the attempts out
			}
			x.do(func() { x.learning = false })
		})
		return
	}
}

func (x *Exchange) helps() bool { return !x.cfg.NoRelay && !x.cfg.Private && !x.cfg.SeedOnly }
