package standin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/querypace"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// visitTime is how long a peer may stay connected to a stand-in that is full. It is enough to
	// find some holders, and hear of other stand-ins. It starts again after the first manifest, which may take longer.
	visitTime = 10 * time.Second
	// dialBackTimeout bounds a seed's test of whether a member can be dialled. It allows for one lost SYN.
	dialBackTimeout = 2 * time.Second
	// messageCostBytes is charged for every message on top of its size, for the work of handling it.
	messageCostBytes = 128
)

// capacity holds a stand-in's limits on members and traffic.
type capacity struct {
	// members is how many peers may stay connected indefinitely. Half as many more may connect for visitTime.
	members int
	// perSubnet bounds the members and visitors from one subnet.
	perSubnet int
	// traffic rate-limits the bytes that each subnet sends to the stand-in and receives from it.
	traffic *network.SubnetLimiter
}

// capacityOf returns the limits of a stand-in. They leave a seed a quarter of its
// connections for uploads, and a donor room for its 84 neighbours.
func capacityOf(role wire.Role) capacity {
	if role == wire.Seed {
		return capacity{members: 2000, perSubnet: 256, traffic: network.NewSubnetLimiterFor(64, 256<<10, 4<<20)}
	}
	return capacity{members: 8, perSubnet: 3, traffic: network.NewSubnetLimiter(8<<10, 1<<20)}
}

// A Server lets a seed or a donor answer peers' queries in place of the trackers. It is safe for concurrent use.
type Server struct {
	cfg      Config
	self     wire.Peer
	capacity capacity

	mu sync.Mutex
	// members holds every connected peer, including short-term visitors.
	members map[wire.PeerID]*member
	// staying counts the connected peers that may stay indefinitely, as opposed to those that were admitted only
	// briefly because the stand-in was full.
	staying int
	// index records which member holds which slices. It is nil while there are no members.
	index *index.Index
	// outdated is closed when the index's list of models may be out of date.
	outdated <-chan struct{}
	// ticked is when the index was last told the time, so that it could expire old entries.
	ticked time.Time
	// pacer leaves a seed's uplink to the weights. A donor has too few members to need that.
	pacer querypace.Pacer
}

// A member is a peer that is attached to the Server.
type member struct {
	*stream
	// sentVersion is the version of the newest catalogue that the member has. Only the member's own goroutine uses it.
	sentVersion uint64
	// visit hangs up on a visitor. It is nil for a member that may stay, and once a manifest has extended the visit.
	// Only the member's own goroutine uses it.
	visit *time.Timer

	// The Server's lock guards the fields below.

	// peer is the member's entry in the index, or nil until it has sent an Attach.
	peer    *index.Peer
	port    uint16
	visitor bool
}

// NewServer returns a Server, which does nothing until it is Run.
func NewServer(cfg Config) *Server {
	self := cfg.Host.Self()
	return &Server{
		cfg:      cfg,
		self:     wire.Peer{ID: self.ID, Role: self.Role, Reach: wire.ReachDialable},
		capacity: capacityOf(self.Role),
		members:  make(map[wire.PeerID]*member),
	}
}

// Run serves whoever attaches, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	s.cfg.Host.Handle(network.StandIn, func(conn network.Conn) { s.serve(ctx, conn) })
	<-ctx.Done()
	return nil
}

func (s *Server) serve(ctx context.Context, conn network.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := &member{stream: newStream(conn)}
	defer s.dismiss(m)

	received := &countingReader{Reader: conn}
	r := wire.NewReader(received)
	r.FieldLimit = maxMemberFieldBytes
	err := m.serve(ctx, r, func(message wire.Message) error {
		wait := s.capacity.traffic.Charge(conn.Subnet(), messageCostBytes+received.take())
		waitedItsTurn := wait <= 0 || (wait <= wire.Silence && ctxtime.Sleep(ctx, wait))
		if !waitedItsTurn {
			return errors.New("the peer's subnet has exceeded this stand-in's limit on traffic")
		}
		if catalog, ok := message.(*wire.Catalog); ok {
			// Saving a catalogue writes to the disk, so it is done without the lock.
			return takeCatalog(s.cfg.Metadata, catalog)
		}
		answers, err := s.handle(ctx, m, message)
		if len(answers) > 0 {
			s.capacity.traffic.Charge(conn.Subnet(), m.answer(answers))
		}
		return err
	})
	s.cfg.Log.Debug("a peer has stopped using this node in place of the trackers", "peer", conn.Remote(), "error", err)
}

// handle applies a member's message, and returns what to send it.
func (s *Server) handle(ctx context.Context, m *member, message wire.Message) (answers []wire.Message, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if attach, ok := message.(*wire.Attach); ok && m.peer == nil {
		return s.admit(ctx, m, attach)
	}
	if s.members[m.conn.Remote()] != m {
		return nil, errors.New("a peer sent a request to this stand-in before its Attach message, or on a connection that a newer one has replaced")
	}
	now := time.Now()
	s.tendIndex(now)

	switch message := message.(type) {
	case *wire.Attach:
		m.port = message.Port
		m.sentVersion = max(m.sentVersion, message.CatalogVersion)
		s.index.Move(m.peer, message.Reach, m.addrs(message.Reach))
	case *wire.Report:
		// A stand-in does not count copies toward the promised three. To turn that counting off, its index is told
		// that every peer is still checking its disk.
		message.Standing = wire.Checking
		s.index.Report(m.peer, message, now)
		if message.Ping {
			return s.briefing(m), nil
		}
	case *wire.Lookup:
		if len(message.Refs) > wire.MaxStandInRefs {
			return nil, fmt.Errorf("%w: a lookup of %d slices is more than a stand-in allows", wire.ErrMalformed, len(message.Refs))
		}
		answers = append(answers, s.pacer.Sources(s.lookup(m, message, now), m.conn.Subnet(), now))
	case *wire.FindNeighbours:
		answers = append(answers, s.pacer.Sources(s.neighbours(m, message, now), m.conn.Subnet(), now))
	case *wire.GetDemand:
		answers = append(answers, s.pacer.Demands(wire.Demands{Slices: s.index.Demand(message.Model, now)}, m.conn.Subnet(), now))
	case *wire.GetManifest:
		answers = append(answers, s.manifest(message.Name))
	case *wire.Call:
		s.passCall(m, message)
	case *wire.Reply:
		s.passReply(m, message)
	default:
		return nil, fmt.Errorf("%w: a stand-in does not take messages of kind %d", wire.ErrMalformed, message.Kind())
	}
	return answers, nil
}

// admit accepts a peer that has attached to this stand-in. If the stand-in is full, the peer may stay only for a short
// visit.
func (s *Server) admit(ctx context.Context, m *member, attach *wire.Attach) ([]wire.Message, error) {
	id := m.conn.Remote()
	if old := s.members[id]; old != nil {
		// The same peer is already connected, so it must have restarted or abandoned its old connection. Close that
		// one.
		s.remove(old)
		_ = old.conn.Close()
	}
	if !s.accepts(m.conn.Subnet()) {
		return nil, errors.New("this stand-in for the trackers refuses another peer, because it has too many in total, or from that peer's subnet")
	}
	slots := s.capacity.members
	if attach.Role != wire.Donor {
		// The last quarter of a stand-in's slots for peers is kept for donors, because they hold the rare slices.
		slots -= slots / 4
	}
	m.visitor = s.staying >= slots
	if m.visitor {
		m.beginVisit()
	} else {
		s.staying++
	}

	s.members[id] = m
	s.tendIndex(time.Now())
	m.port = attach.Port
	m.sentVersion = attach.CatalogVersion
	m.peer = s.index.Join(wire.Peer{ID: id, Role: attach.Role, Reach: attach.Reach, Addrs: m.addrs(attach.Reach)}, m.conn.Subnet())
	if s.self.Role == wire.Seed && attach.Reach == wire.ReachUnknown {
		go s.dialBack(ctx, m, m.dialAddr())
	}
	return append(s.briefing(m), &wire.Observed{Addr: m.conn.Observed()}), nil
}

func (s *Server) accepts(subnet netip.Prefix) bool {
	inSubnet := 0
	for _, m := range s.members {
		if m.conn.Subnet() == subnet {
			inSubnet++
		}
	}
	return inSubnet < s.capacity.perSubnet && len(s.members) < s.capacity.members+s.capacity.members/2
}

// dialBack tries to dial a member, and tells it whether that worked.
func (s *Server) dialBack(ctx context.Context, m *member, addr netip.AddrPort) {
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	m.signal(&wire.Reachability{Dialable: s.cfg.Host.CanDial(ctx, m.conn.Remote(), addr), Addr: addr})
}

func (s *Server) dismiss(m *member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members[m.conn.Remote()] == m {
		s.remove(m)
	}
}

func (s *Server) remove(m *member) {
	delete(s.members, m.conn.Remote())
	s.index.Leave(m.peer)
	if !m.visitor {
		s.staying--
	}
	if len(s.members) == 0 {
		s.index = nil
	}
}

// tendIndex makes the index if there is none, and keeps it up to date with the metadata and the time.
func (s *Server) tendIndex(now time.Time) {
	stale := s.index == nil
	if stale {
		s.index = index.New(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	}
	select {
	case <-s.outdated:
		stale = true
	default:
	}
	if stale {
		s.outdated = s.cfg.Metadata.Changed()
		var layouts []index.Layout
		for _, m := range s.cfg.Metadata.Models() {
			layouts = append(layouts, m)
		}
		s.index.SetModels(layouts...)
	}
	if now.Sub(s.ticked) >= time.Second {
		s.ticked = now
		s.index.Tick(now)
		if s.self.Role == wire.Seed {
			s.pacer.SetUplink(s.cfg.Load())
		}
	}
}

// briefing returns the messages that bring a member up to date: the catalogue if
// the member's is older, and then the stand-in's state.
func (s *Server) briefing(m *member) (messages []wire.Message) {
	state := &wire.State{CatalogVersion: s.cfg.Metadata.Catalog().Version}
	if m.sentVersion < state.CatalogVersion {
		m.sentVersion = state.CatalogVersion
		messages = append(messages, &wire.Catalog{Envelope: s.cfg.Metadata.Envelope()})
	}
	for _, model := range s.index.Models() {
		state.Models = append(state.Models, model.Layout.ID())
	}
	return append(messages, state)
}

func (m *member) beginVisit() { m.visit = time.AfterFunc(visitTime, func() { _ = m.conn.Close() }) }

// answer sends the member some messages, and returns their size.
func (m *member) answer(messages []wire.Message) (bytes int) {
	manifest, _ := messages[0].(*wire.Manifest)
	if hasManifest := manifest != nil && len(manifest.Raw) > 0; hasManifest && m.visit != nil {
		m.visit.Stop()
		defer m.visit.Reset(visitTime)
		m.visit = nil
	}
	return m.write(messages...)
}

// dialAddr returns the address at which the member expects to accept dials. The member states
// the port, but the IP address is the one that the stand-in sees.
func (m *member) dialAddr() netip.AddrPort {
	return netip.AddrPortFrom(m.conn.From().Addr().Unmap(), m.port)
}

func (m *member) addrs(reach wire.Reach) []string {
	if reach != wire.ReachDialable {
		return nil
	}
	return []string{m.dialAddr().String()}
}

// countingReader counts the bytes that are read through it.
type countingReader struct {
	io.Reader
	bytes int
}

func (r *countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.bytes += n
	return n, err
}

// take returns the bytes read since the last call.
func (r *countingReader) take() int {
	bytes := r.bytes
	r.bytes = 0
	return bytes
}
