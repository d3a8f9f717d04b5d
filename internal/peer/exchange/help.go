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

// A neighbour can ask a node, in a wish, to fetch slices and pass them on, though the node has no use for them itself. The
// scheduler bounds how much. This file bounds where they go: into free room on the disk, or else into memory.

const (
	// maxTransitBytes bounds the slices that are kept in memory to be relayed.
	maxTransitBytes = 256 << 20
	// relayCacheSlices is how many slices a chatter may store on its disk for neighbours in one burst.
	relayCacheSlices = 256
	// relayCacheRefill is how often a chatter may store one more slice for neighbours, once it has used up that burst.
	relayCacheRefill = time.Minute
	// repairReserve keeps the last 1/repairReserve of a donor's disk space for repairs, so that relayed slices cannot fill it.
	repairReserve = 20
	// fullDiskBackoff is how long nothing is stored for neighbours after the store has refused a slice.
	fullDiskBackoff = time.Minute

	manifestTimeout = 30 * time.Second
)

var errNotInTransit = errors.New("the chunks that this node fetched for a neighbour are no longer in memory")

func newRelayCacheQuota() *rate.Limiter {
	return rate.NewLimiter(rate.Every(relayCacheRefill), relayCacheSlices)
}

// Fits implements schedule.Facts. It requires room for twice the bytes, so that as much again is left for the node's own needs.
func (x facts) Fits(bytes int64) bool {
	if x.cfg.Store == nil || time.Since(x.diskFullAt) < fullDiskBackoff {
		return false
	}
	if x.role == wire.Donor {
		if x.cfg.StoresRelayed != nil && !x.cfg.StoresRelayed() {
			return false
		}
		_, capBytes := x.cfg.Store.Room.Usage()
		keptBytes := capBytes / repairReserve
		if !x.cfg.Metadata.Catalog().Evicts() {
			keptBytes = capBytes / 2 // The slice would stay for good, so it is held to the rule for spare copies.
		}
		return x.cfg.Store.Room.Fits(2*bytes + keptBytes)
	}
	return x.relayCacheQuota.Tokens() >= 1 && x.cfg.Store.Room.Fits(2*bytes)
}

// chargeRelayCache counts a newly stored slice against the relay cache's quota, unless the slice is for this node's own use.
func (x *Exchange) chargeRelayCache(ref manifest.Ref) {
	_, hasCaller := x.sched.Wanted(ref)
	likely := slices.ContainsFunc(x.likely[ref.Model], func(use wire.Demand) bool { return use.Index == ref.Index })
	forOwnUse := hasCaller || likely || x.sched.Fills(ref)
	if !forOwnUse {
		x.relayCacheQuota.Reserve() // The quota may go negative, because of slices that were already on their way.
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

// splitChunks copies each chunk of a verified run into a byte slice of its own.
func splitChunks(run manifest.Run) (chunks [][]byte) {
	for chunk := range slices.Chunk(run.Bytes(), run.Slice().ChunkBytes) {
		chunks = append(chunks, slices.Clone(chunk))
	}
	return chunks
}

// transitReader reads the chunks of a slice that is being relayed from memory, with the same methods as a store.
type transitReader struct {
	*Exchange
	ref manifest.Ref
}

// snapshot returns the slice's hashes and some of its chunks. They never change, so the caller may read them without the lock.
func (r transitReader) snapshot(first, count int) (manifest.ChunkHashes, [][]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	in := r.incoming[r.ref]
	inMemory := in != nil && in.inTransit()
	if !inMemory || !manifest.ChunkRange(first, count).Minus(in.have).Empty() {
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

// fetchManifest fetches the manifest of a listed model that a neighbour wishes for, so that
// its next wish can be met. However many wishes come, there is one attempt at a time.
func (x *Exchange) fetchManifest(id manifest.ModelID) {
	isHelpingChatter := x.role == wire.Chatter && x.helps()
	if x.fetchingManifest || !isHelpingChatter {
		return
	}
	for _, entry := range x.cfg.Metadata.Missing() {
		if entry.Manifest.ModelID() != id {
			continue
		}
		x.fetchingManifest = true
		effects{x}.background(manifestTimeout, func(ctx context.Context) {
			if _, err := x.cfg.Trackers.Model(ctx, entry.Name); err != nil {
				x.cfg.Log.Debug("could not fetch the manifest of a model that a neighbour wants relayed", "model", entry.Name, "err", err)
				// After a failure, wait out the rest of the timeout, so that the next attempt to fetch a manifest does not
				// follow at once.
				<-ctx.Done()
			}
			x.do(func() { x.fetchingManifest = false })
		})
		return
	}
}

// HaltHelp stops or resumes fetching slices for others, as the owner's limits on downloads in the background require.
func (x *Exchange) HaltHelp(halted bool) {
	x.do(func() {
		x.helpHalted = halted
		x.sched.SetNoHelp(!x.helps())
	})
}

func (x *Exchange) helps() bool {
	return !x.cfg.NoRelay && !x.cfg.Private && !x.cfg.SeedOnly && !x.helpHalted
}
