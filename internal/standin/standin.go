// Package standin keeps a swarm's chats going while no tracker answers.
//
// A stand-in is a seed, or a donor that can be dialled, which does a tracker's work for the peers
// that attach to it: it passes on the catalogue and manifests, says which of them holds what, and puts
// their calls through NAT. It gives no orders and counts no copies; package rollcall does the repairs.
//
// While a tracker is in touch, only a chatter whose search leads nowhere attaches (doubt.go). When none is, donors and busy
// chatters attach to the seeds, which have room for thousands. Donors also attach to two other donors, and so does a chatter
// that has no seed. If those know no holder of a slice, it moves from donor to donor until one does.
//
// [Server] is the stand-in's side and [Client] the member's. The protocol is in wire/standin.go.
// A donor may be any stranger, so [network.Introducer] decides which of the addresses that it names are dialled.
package standin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Config holds the settings and dependencies of a Server or a Client.
type Config struct {
	Host     *network.Host
	Metadata *metadata.Store
	Holdings store.Reader
	Trackers *trackerclient.Client
	// Load returns the node's measured uplink, and the share of that in use.
	Load func() (upBytesPerS int64, load float64)
	// Counted, if it is not nil, is a donor's own count of the other donors. It knows far more than the members of any stand-in.
	Counted Count
	// Private keeps a Client from telling stand-ins which slices the node holds or uses.
	Private bool
	Log     *slog.Logger
}

// A Count knows the donors that can be dialled, while no tracker answers. A *rollcall.RollCall is one.
type Count interface {
	Donors() []wire.Source
	Holders(manifest.Ref) []wire.Source
}

func (cfg Config) countedDonors() []wire.Source {
	if cfg.Counted == nil {
		return nil
	}
	return cfg.Counted.Donors()
}

func (cfg Config) countedHolders(ref manifest.Ref) []wire.Source {
	if cfg.Counted == nil {
		return nil
	}
	return cfg.Counted.Holders(ref)
}

// maxMemberFieldBytes bounds a message from a member. It allows for the catalogue of some 400 models.
const maxMemberFieldBytes = 256 << 10

// maxOfferedBytes is the longest catalogue that fits in such a message, with the field that gives its length.
const maxOfferedBytes = maxMemberFieldBytes - 16

// writeBytes is the most that is written under one deadline.
const writeBytes = 64 << 10

// maxQueuedSignals bounds the calls and replies that wait for a slow reader. Further ones are dropped, and time out.
const maxQueuedSignals = 64

// A stream is one end of the connection between a member and a stand-in.
type stream struct {
	conn    network.Conn
	signals chan wire.Message
	writing sync.Mutex
}

func newStream(conn network.Conn) *stream {
	return &stream{conn: conn, signals: make(chan wire.Message, maxQueuedSignals)}
}

// write sends messages and returns their size. If that fails it closes the stream, which ends its reader.
func (s *stream) write(messages ...wire.Message) (bytes int) {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.writeLocked(messages...)
}

func (s *stream) writeLocked(messages ...wire.Message) (bytes int) {
	var frames []byte
	for _, m := range messages {
		frames = wire.Append(frames, m)
	}
	// Each piece has a deadline of its own, so that a slow link is given as long as a manifest needs.
	for piece := range slices.Chunk(frames, writeBytes) {
		// The error is ignored, because if setting the deadline fails, so does the write that follows.
		_ = s.conn.SetWriteDeadline(time.Now().Add(wire.Silence + wire.TransferTime(len(piece))))
		if _, err := s.conn.Write(piece); err != nil {
			_ = s.conn.Close()
			break
		}
	}
	return len(frames)
}

// signal queues a call or another short message without blocking, and drops it if the queue is full.
func (s *stream) signal(m wire.Message) {
	select {
	case s.signals <- m:
	default:
	}
}

// serve passes each incoming message to handle, and writes the queued short
// messages, until the stream fails or ctx ends.
func (s *stream) serve(ctx context.Context, r *wire.Reader, handle func(wire.Message) error) error {
	var signalling sync.WaitGroup
	defer signalling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = s.conn.Close() })
	signalling.Go(func() {
		for {
			select {
			case m := <-s.signals:
				s.write(m)
			case <-ctx.Done():
				return
			}
		}
	})

	r.Weights = wire.RefuseWeights
	for {
		// The error is ignored, because if setting the deadline fails, so does the read that follows.
		_ = s.conn.SetReadDeadline(time.Now().Add(wire.Silence))
		m, err := r.Read()
		if err != nil {
			return err
		}
		if err := handle(m); err != nil {
			return err
		}
	}
}

// takeCatalog stores a catalogue if it is newer than the node's. It returns an error only if the catalogue is forged.
func takeCatalog(meta *metadata.Store, m *wire.Catalog) error {
	if _, err := meta.Offer(m.Envelope); !errors.Is(err, metadata.ErrNotSaved) {
		return err
	}
	return nil
}

// canStandIn reports whether a volunteer could stand in for the trackers, which takes a donor that can be dialled.
func canStandIn(p wire.Peer) bool { return p.Role == wire.Donor && p.Reach == wire.ReachDialable }
