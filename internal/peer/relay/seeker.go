package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// volunteersAsked is how many fetch a slice at once. They start at different chunks
	// and trade them, so that the slice comes at the sum of their uplinks.
	volunteersAsked = 3
	mostAsked       = 12 // in one round, if they decline
	candidates      = 32 // asked of the tracker, of which only some are dialable

	// How long a slice goes without a chunk before...
	askAgainAfter = 4 * time.Second  // more volunteers are asked
	distrustAfter = 10 * time.Second // holders within reach are no longer counted on
	circuitAfter  = 20 * time.Second // a circuit is allowed although volunteers have accepted

	// forgetAfter is longer than the pause between two lookups of a slice that is still wanted.
	forgetAfter = 30 * time.Second
)

// Directory finds peers, as in package exchange.
type Directory interface {
	Lookup(ctx context.Context, refs []manifest.Ref, class wire.Class) ([][]wire.Source, error)
	Neighbours(ctx context.Context, model manifest.ModelID, n int) ([]wire.Source, error)
}

// Network is the part of a network.Host that a Seeker uses.
type Network interface {
	Reaches(wire.Peer) bool
	Dial(context.Context, wire.Peer, network.Protocol, network.DialOptions) (network.Conn, error)
}

// A Seeker is a Directory that sends for the slices whose holders are out of reach.
// It has no timers: a slice that is slow to come is looked up again and again.
type Seeker struct {
	Directory
	network Network
	library Library
	store   Store

	mu    sync.Mutex
	hunts map[manifest.Ref]*hunt
}

// A hunt is for a slice that has holders out of reach.
type hunt struct {
	holders  []wire.PeerID // those out of reach
	lookedUp time.Time
	chunks   int       // here at that time
	gained   time.Time // when they last grew

	sent    []wire.PeerID // volunteers that have accepted
	asking  bool          // a round of asking is under way
	askedAt time.Time     // when the last one ended
	circuit bool          // a tracker's relay may be used
}

// NewSeeker wraps a Directory.
func NewSeeker(directory Directory, network Network, library Library, store Store) *Seeker {
	return &Seeker{Directory: directory, network: network, library: library, store: store, hunts: make(map[manifest.Ref]*hunt)}
}

// Lookup returns the Directory's answer unchanged, and does not wait for volunteers:
// the next lookup will name them.
func (s *Seeker) Lookup(ctx context.Context, refs []manifest.Ref, class wire.Class) ([][]wire.Source, error) {
	sources, err := s.Directory.Lookup(ctx, refs, class)
	for i, ref := range refs[:min(len(refs), len(sources))] {
		if errand := (wire.Errand{Ref: ref, Class: class}); s.needsVolunteers(errand, sources[i]) {
			go s.send(context.WithoutCancel(ctx), errand)
		}
	}
	return sources, err
}

// AllowsCircuit reports whether a tracker is the only way left to a slice that peer holds.
func (s *Seeker) AllowsCircuit(peer wire.PeerID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.hunts {
		if h.circuit && time.Since(h.lookedUp) < forgetAfter && slices.Contains(h.holders, peer) {
			return true
		}
	}
	return false
}

// needsVolunteers brings a slice's hunt up to date. If it returns true, send must follow.
func (s *Seeker) needsVolunteers(errand wire.Errand, sources []wire.Source) bool {
	var beyond []wire.PeerID
	walled := true // no holder is within reach
	for _, source := range sources {
		switch {
		case !source.Whole:
		case s.network.Reaches(source.Peer):
			walled = false
		default:
			beyond = append(beyond, source.ID)
		}
	}
	// An extra copy is slow because others go first, and that calls for no relay.
	slice, known := s.library.Slice(errand.Ref)
	if !known || len(beyond) == 0 || (!walled && errand.Class > wire.ClassRepair) {
		return false
	}
	chunks, now := s.store.Have(slice.Hash).Len(), time.Now()

	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.hunts, func(_ manifest.Ref, h *hunt) bool { return !h.asking && now.Sub(h.lookedUp) > forgetAfter })
	h := s.hunts[errand.Ref]
	if h == nil {
		h = &hunt{gained: now}
		s.hunts[errand.Ref] = h
	}
	if chunks > h.chunks {
		h.gained = now
	}
	h.holders, h.lookedUp, h.chunks = beyond, now, chunks

	stuck := now.Sub(h.gained)
	h.circuit = h.circuit || stuck > circuitAfter
	switch {
	case h.asking, now.Sub(h.askedAt) < askAgainAfter:
		return false
	case !walled && stuck < distrustAfter, len(h.sent) > 0 && stuck < askAgainAfter:
		return false
	}
	h.asking = true
	return true
}

// send asks volunteers, those with the best uplinks first, until enough have accepted.
func (s *Seeker) send(ctx context.Context, errand wire.Errand) {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	peers, err := s.Neighbours(ctx, errand.Ref.Model, candidates)

	s.mu.Lock()
	h := s.hunts[errand.Ref]
	peers = slices.DeleteFunc(peers, func(p wire.Source) bool {
		return p.Reach != wire.ReachDialable || p.Role == wire.Seed || slices.Contains(h.sent, p.ID)
	})
	s.mu.Unlock()
	spare := func(p wire.Source) float64 { return float64(p.UpBytesPerS) * (1 - p.Load/2) }
	slices.SortStableFunc(peers, func(a, b wire.Source) int { return cmp.Compare(spare(b), spare(a)) })

	queue := make(chan wire.Peer, mostAsked)
	for _, p := range peers[:min(len(peers), mostAsked)] {
		queue <- p.Peer
	}
	close(queue)
	var askers sync.WaitGroup
	for range volunteersAsked {
		askers.Go(func() {
			for p := range queue {
				if s.ask(ctx, p, errand) {
					s.mu.Lock()
					defer s.mu.Unlock()
					h.sent = append(h.sent, p.ID)
					return
				}
			}
		})
	}
	askers.Wait()

	s.mu.Lock()
	defer s.mu.Unlock()
	h.asking, h.askedAt = false, time.Now()
	h.circuit = h.circuit || (err == nil && len(h.sent) == 0)
}

// ask reports whether a volunteer accepts an errand.
func (s *Seeker) ask(ctx context.Context, p wire.Peer, errand wire.Errand) bool {
	c, err := s.network.Dial(ctx, p, network.Errand, network.DialOptions{})
	if err != nil {
		return false
	}
	defer c.Close()
	if wire.Write(c, &errand) != nil { // too short to block
		return false
	}
	_, err = readErrand(c)
	return err == nil
}
