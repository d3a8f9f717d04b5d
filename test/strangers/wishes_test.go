//go:build linux

package strangers

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// One name on one address must not take the seed by having idle volunteers claim lateness for it, and the operator must see who it is.
// A chunk here stands for 256 KiB, and all is at a tenth of its size: a seed of 1 Gbit/s, and 600 idle volunteers.
func TestOneNameCannotTakeTheSeedThroughVolunteers(t *testing.T) {
	slow(t)
	const volunteers, seedBytesPerS = 60, 50_000
	for name, style := range map[string]*wishStyle{
		"nobody":          nil,
		"punctual":        {},
		"late":            {urgencyMs: 1e9},
		"late and taking": {urgencyMs: 1e9, takes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, func(_, seed *node.Config) { seed.UpBytesPerS = seedBytesPerS })
			m := s.publish("m", 1, shape{4, 1500, 8, 1000})
			h := s.stranger("127.9.0.1")
			for range volunteers {
				if v := s.startChatter(node.Config{}); style != nil {
					s.wishAt(h, v.Self(), m, *style)
				}
			}
			time.Sleep(time.Minute) // for the volunteers to use up what they had saved

			c := s.startChatter(node.Config{})
			before := s.seed.Stats().SentBytes
			_, took, err := chat(c, "m", "hello")
			got := c.Stats().ReceivedBytes
			sent := s.seed.Stats().SentBytes - before
			t.Logf("the chat took %v, error %v; it got %d kB of the seed's %d kB", took, err, got/1000, sent/1000)
			if err != nil || 3*got < sent {
				t.Error("beside one hostile address, the chat got under a third of the seed")
			}

			networks := must(node.Peers(t.Context(), s.folder, netip.Prefix{})).Networks
			if style != nil && !networks[0].Network.Contains(netip.MustParseAddr("127.9.0.1")) {
				t.Errorf("`kestrel peers` puts %+v first, and not the stranger", networks[0])
			}
		})
	}
}

type wishStyle struct {
	urgencyMs int
	// takes means that the stranger downloads what is fetched for it, which repays the helper's debt, so that it fetches more.
	takes bool
}

// A wisher tells one volunteer, again and again, that a chat needs some slices.
type wisher struct {
	wishStyle
	conn  network.Conn
	model *manifest.Manifest

	mu       sync.Mutex // also keeps the writes apart
	needed   []uint32
	received uint64
}

func (s *swarm) wishAt(h *network.Host, at wire.Peer, m *manifest.Manifest, style wishStyle) {
	w := &wisher{wishStyle: style, conn: must(h.Dial(s.Context(), at, network.Exchange, network.DialOptions{})), model: m}
	for range 64 {
		w.needed = append(w.needed, uint32(rand.IntN(m.Len())))
	}
	if w.takes {
		wire.Write(w.conn, &wire.Follow{Model: m.ID()})
	}
	go func() {
		for w.wish() == nil {
			time.Sleep(time.Second)
		}
	}()
	go func() {
		r := wire.NewReader(w.conn)
		for message, err := r.Read(); err == nil; message, err = r.Read() {
			if w.takes {
				w.take(message)
			}
		}
	}()
}

func (w *wisher) wish() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return wire.Write(w.conn, &wire.Wish{Model: w.model.ID(), UrgencyMs: w.urgencyMs, Needed: slices.Sorted(slices.Values(w.needed))})
}

// take asks for each slice that the volunteer has finished, and wishes for another in its place.
func (w *wisher) take(message wire.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	request := &wire.Request{Batch: manifest.MaxChunks}
	switch m := message.(type) {
	case *wire.Have:
		for _, index := range m.Whole {
			all := manifest.ChunkRange(0, w.model.Slice(int(index)).Chunks())
			request.Asks = append(request.Asks, wire.Ask{Ref: w.model.Ref(int(index)), Chunks: all})
			if i := slices.Index(w.needed, index); i >= 0 {
				w.needed[i] = uint32(rand.IntN(w.model.Len()))
			}
		}
	case *wire.Chunks:
		w.received += uint64(m.Count)
	default:
		return
	}
	request.Received = w.received
	wire.Write(w.conn, request)
}
