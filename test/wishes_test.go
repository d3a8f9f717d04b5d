//go:build unix

package test

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// In the tests of --no-relay a second volunteer runs without the flag, to show that the work could have been done.

// Neither chatter has used the model, so the willing one must first fetch its manifest.
func TestAChatterWithNoRelayFetchesNothingForOthers(t *testing.T) {
	t.Parallel()
	s := newSwarmOfTwoModels(t, generate(t, 1))
	willing, unwilling := s.helper(s.volunteer()), s.helper(s.volunteer(), "--no-relay")
	met := s.wishAt(willing.daemon, downloads)
	s.wishAt(unwilling.daemon, downloads)
	watchUntil(t, "the willing one passes a slice on", func() bool { return met.got() > 0 }, func() {
		if stored := unwilling.relayedSlices(); stored > 0 {
			t.Fatalf("it fetched %d slices for others in spite of --no-relay", stored)
		}
	})
}

func TestAChatterWithNoIdleFetchFetchesNothingForOthers(t *testing.T) {
	t.Parallel()
	s := newSwarmOfTwoModels(t, generate(t, 1))
	willing, unwilling := s.helper(s.volunteer()), s.helper(s.volunteer(), "--no-idle-fetch")
	s.wishAt(unwilling.daemon, downloads)
	met := s.wishAt(willing.daemon, downloads)
	watchUntil(t, "the willing one passes slices on", func() bool { return met.got() > 8 }, func() {
		if stored := unwilling.relayedSlices(); stored > 0 {
			t.Fatalf("it fetched %d slices for others in spite of --no-idle-fetch", stored)
		}
	})
}

// Neither donor has room for much of the model, so most of what the willing one passes on never touches its disk.
func TestADonorWithNoRelayFetchesNothingForOthers(t *testing.T) {
	t.Parallel()
	const room = 0.1
	s := newReadySwarm(t)
	willing, unwilling := s.donor(room), s.donor(room, "--no-relay")
	met, unmet := s.wishAt(willing, downloads), s.wishAt(unwilling, downloads)
	watchUntil(t, "the willing one passes on more than it can hold", func() bool { return met.got() > experts/2 }, func() {
		if got := unmet.got(); float64(got) > room*(experts+2) {
			t.Fatalf("it passed on %d slices in spite of --no-relay", got)
		}
	})
}

func TestWhereNobodyIsTrustedRelayedSlicesFillOnlyHalfOfADonor(t *testing.T) {
	t.Parallel()
	const room = 0.3
	s := newReadySwarm(t)
	for range wire.Floor {
		s.donor(2.5)
	}
	s.awaitCopies(wire.Floor, wire.Floor)
	d := s.donor(room)
	filled := func() float64 { return float64(d.on.heldBytes(wire.Donor)) / (room * modelBytes) }
	eventually(t, "it has its spare copies", func() bool { return filled() > 0.45 })
	w := s.wishAt(d, downloads)
	watchUntil(t, "it passes on more than it can hold", func() bool { return w.got() > experts*3/4 }, func() {
		if filled() > 0.6 {
			t.Fatalf("spare copies fill %.0f%% of its disk", 100*filled())
		}
	})
}

func TestHelpingEvictsNothingFromTheCache(t *testing.T) {
	t.Parallel()
	s := newSwarmOfTwoModels(t, generate(t, 1))
	h := s.helper(s.volunteer(), "--cache", strconv.Itoa(modelBytes+12*sliceBytes))
	w := s.wishAt(h.daemon, downloads)
	watchUntil(t, "it passes on more than it has room for", func() bool { return w.got() > 24 }, h.wantOwnSlices)
}

func TestAStrangerWhoTakesNothingCannotMakeAVolunteerDownloadMuch(t *testing.T) {
	t.Parallel()
	s := newSwarmOfTwoModels(t, generate(t, 1))
	h := s.helper(s.volunteer())
	s.wishAt(h.daemon, onlyWishes)
	watchUntil(t, "it has begun to help", func() bool { return h.relayedSlices() > 0 }, func() {
		if stored := h.relayedSlices(); stored > experts/2 {
			t.Fatalf("it has fetched %d slices that nobody took", stored)
		}
	})
}

func TestAStrangerCannotFillAChattersDisk(t *testing.T) {
	t.Parallel()
	const allowed = 256 + 2*wishedAtOnce
	s := newSwarmOfTwoModels(t, generate(t, 1, "--experts", "96"))
	h := s.helper(s.volunteer())
	w := s.wishAt(h.daemon, downloads)
	eventually(t, "it passes on more than it may store", func() bool { return w.got() > allowed+wishedAtOnce })
	if stored := h.relayedSlices(); stored > allowed {
		t.Errorf("it stores %d slices for a stranger", stored)
	}
}

// watchUntil calls watch all the time until something has happened, and for a while after.
func watchUntil(t testing.TB, what string, happened func() bool, watch func()) {
	t.Helper()
	eventually(t, what, func() bool { watch(); return happened() })
	for range 30 {
		time.Sleep(100 * time.Millisecond)
		watch()
	}
}

const ownModel = "own"

func newSwarmOfTwoModels(t *testing.T, file string) *swarm {
	s := newSwarmOf(t, file)
	s.operator.run("publish", generate(t, 2), "--name", ownModel, "--chunk", strconv.Itoa(chunkBytes))
	s.awaitCatalog()
	return s
}

// A helper is an idle chatter that holds all of a model of its own, and nothing of the usual one.
type helper struct {
	*daemon
	own map[manifest.Hash]bool
}

func (s *swarm) helper(m *machine, flags ...string) helper {
	h := helper{m.daemon(append([]string{"serve"}, flags...)...), map[manifest.Hash]bool{}}
	m.run("pull", "--all", ownModel)
	for _, f := range m.slices(wire.Chatter) {
		h.own[f.Slice.Hash] = true
	}
	return h
}

// relayedSlices counts the slices on the helper's disk, finished or not, that it fetched for others.
func (h helper) relayedSlices() int {
	return len(slices.DeleteFunc(h.on.files(wire.Chatter), func(f store.File) bool { return h.own[f.Slice.Hash] }))
}

func (h helper) wantOwnSlices() {
	left := slices.DeleteFunc(h.on.slices(wire.Chatter), func(f store.File) bool { return !h.own[f.Slice.Hash] })
	if len(left) < len(h.own) {
		h.t.Fatalf("helping has left it %d of its own %d slices", len(left), len(h.own))
	}
}

// A wisher is a stranger who tells one volunteer that it needs all of the usual model, a few slices at a time.
type wisher struct {
	t     testing.TB
	conn  network.Conn
	model *manifest.Manifest
	style wishStyle

	mu       sync.Mutex // also keeps its writes apart
	hashes   map[uint32]manifest.ChunkHashes
	asked    []manifest.ChunkSet // by slice
	have     []manifest.ChunkSet // likewise; if it only wishes, what the volunteer has
	received uint64
}

type wishStyle bool

const (
	downloads  wishStyle = true
	onlyWishes wishStyle = false

	wishedAtOnce = 16
)

func (s *swarm) wishAt(d *daemon, style wishStyle) *wisher {
	stranger := s.insider(node.Config{NoRelay: true})
	m, err := stranger.TrackerClient().Model(s.t.Context(), model)
	check(s.t, err)
	peer := wire.Peer{ID: d.ID, Reach: wire.ReachDialable, Addrs: []string{fmt.Sprint(d.on.ip, ":", d.Port)}}
	conn, err := stranger.Host().Dial(s.t.Context(), peer, network.Exchange, network.DialOptions{})
	check(s.t, err)
	w := &wisher{
		t: s.t, conn: conn, model: m, style: style, hashes: map[uint32]manifest.ChunkHashes{},
		asked: make([]manifest.ChunkSet, m.Len()), have: make([]manifest.ChunkSet, m.Len()),
	}
	check(s.t, wire.Write(conn, &wire.Greeting{Self: stranger.Self()}))
	var work sync.WaitGroup
	work.Go(w.listen)
	work.Go(func() {
		for w.wish() == nil {
			time.Sleep(20 * time.Millisecond)
		}
	})
	s.t.Cleanup(func() { conn.Close(); work.Wait() })
	return w
}

func (w *wisher) all(index uint32) manifest.ChunkSet {
	return manifest.ChunkRange(0, w.model.Slice(int(index)).Chunks())
}

func (w *wisher) missing() (indexes []uint32) {
	for index := range uint32(w.model.Len()) {
		if w.have[index] != w.all(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// got counts the slices that it has received and verified.
func (w *wisher) got() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.model.Len() - len(w.missing())
}

func (w *wisher) wish() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	missing := w.missing()
	return wire.Write(w.conn, &wire.Follow{Model: w.model.ID()}, &wire.Wish{Model: w.model.ID(), Needed: missing[:min(len(missing), wishedAtOnce)]})
}

func (w *wisher) listen() {
	for r := wire.NewReader(w.conn); ; {
		m, err := r.Read()
		if err != nil {
			return
		}
		if err := w.hear(m); err != nil {
			w.t.Errorf("a volunteer passed on bad bytes: %v", err)
		}
	}
}

func (w *wisher) hear(m wire.Message) (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch m := m.(type) {
	case *wire.Ping:
		wire.Write(w.conn, &wire.Ping{Reply: true})
	case *wire.Have:
		for _, index := range m.Whole {
			w.offered(index, w.all(index))
		}
		for _, part := range m.Parts {
			w.offered(part.Index, part.Chunks)
		}
	case *wire.Refuse:
		w.asked[m.Ref.Index] = w.asked[m.Ref.Index].Minus(m.Chunks)
	case *wire.Hashes:
		w.hashes[m.Ref.Index], err = w.model.Slice(int(m.Ref.Index)).VerifyHashes(slices.Clone(m.Data))
	case *wire.Chunks:
		_, err = w.hashes[m.Ref.Index].Verify(m.First, m.Data)
		w.have[m.Ref.Index] = w.have[m.Ref.Index].Union(m.Set())
		w.received += uint64(m.Count)
		w.request()
	}
	return err
}

func (w *wisher) offered(index uint32, chunks manifest.ChunkSet) {
	fresh := chunks.Minus(w.asked[index])
	w.asked[index] = w.asked[index].Union(fresh)
	if w.style == onlyWishes {
		w.have[index] = w.asked[index]
	} else if !fresh.Empty() {
		w.request(wire.Ask{Ref: w.model.Ref(int(index)), Chunks: fresh, Hashes: true})
	}
}

// request ignores an error, which the reader will meet too.
func (w *wisher) request(asks ...wire.Ask) {
	wire.Write(w.conn, &wire.Request{Received: w.received, Batch: manifest.MaxChunks, Asks: asks})
}
