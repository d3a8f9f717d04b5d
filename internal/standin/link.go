package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxUnanswered bounds the queries that wait for one stand-in.
	maxUnanswered = 64
	// maxDonorFieldBytes bounds a message from a donor. It allows for a catalogue, or the manifest of some 100,000 slices.
	maxDonorFieldBytes = wire.MaxCatalogBytes + 1<<10
	// candidatesLast is how often a stand-in is asked for a new list of other stand-ins.
	candidatesLast = 10 * time.Second
)

var errUnanswered = errors.New("the peer that stands in for the trackers did not answer")

// A link is a Client's connection to one stand-in.
type link struct {
	client *Client
	peer   wire.Peer
	seed   bool
	began  time.Time
	ctx    context.Context
	stop   context.CancelFunc

	// stream and introducer are set before attached becomes true, and do not change afterwards.
	stream     *stream
	introducer *network.Introducer

	// The Client's lock guards the fields below.

	// attached means that the stand-in has accepted this node and sent its state.
	attached bool
	// attachedAt is when the stand-in first sent its state.
	attachedAt time.Time
	// explored means that the stand-in has been asked for the slices that are sought, and has suggested other stand-ins.
	explored bool
	// late means that the stand-in has let a query time out, and has sent nothing since.
	late bool
	// usefulAt is when the stand-in last answered a lookup with a reachable holder of a slice.
	usefulAt time.Time
	state    wire.State
	// unanswered lists the queries that the stand-in has yet to answer, oldest first.
	unanswered []query
	// owesManifest means that the stand-in has been asked for a manifest, and has not answered yet.
	owesManifest bool
	// candidates lists the other stand-ins that this one has suggested.
	candidates []wire.Source
	changed    map[manifest.Ref]bool
}

// A query is a question that is waiting for a stand-in's answer, which must be a message of the given kind.
type query struct {
	kind   wire.Kind
	topic  trackerclient.Topic
	answer chan<- wire.Message
}

// newLink adds a link that has yet to be run. The lock must be held.
func (c *Client) newLink(ctx context.Context, p wire.Peer, now time.Time) *link {
	l := &link{client: c, peer: p, seed: c.isSeed(p.ID), began: now, changed: make(map[manifest.Ref]bool)}
	l.ctx, l.stop = context.WithCancel(ctx)
	c.links = append(c.links, l)
	return l
}

// answers reports whether the stand-in has accepted this node, and is answering its queries. The lock must be held.
func (l *link) answers() bool { return l.attached && !l.late }

// isSpent reports whether a stand-in has had time to name a holder, and has named none recently. The lock must be held.
func (l *link) isSpent(now time.Time) bool {
	hadItsChance := l.explored || now.Sub(l.attachedAt) > newLinkTime
	return l.attached && hadItsChance && now.Sub(l.usefulAt) > searchFor
}

func (l *link) run() {
	defer l.client.forget(l)
	err := l.dialAndServe()
	l.client.cfg.Log.Debug("a connection to a peer that stands in for the trackers has failed or ended", "peer", l.peer.ID, "seed", l.seed, "error", err)
}

func (l *link) dialAndServe() error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer l.stop()
	host := l.client.cfg.Host
	conn, err := host.Dial(l.ctx, l.peer, network.StandIn, network.DialOptions{OnlyDirect: true})
	if other, ok := errors.AsType[*transport.WrongPeerError](err); ok && l.seed {
		return errors.Join(err, l.askSuccessor(other.Answered))
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	l.stream = newStream(conn)
	l.introducer = host.AddIntroducer(conn, l.seed, l.stream.signal)
	defer l.introducer.Close()

	reporter := &reporter{link: l}
	l.stream.write(reporter.attachment()...)
	tasks.Go(reporter.run)
	tasks.Go(l.explore)

	r := wire.NewReader(conn)
	if !l.seed {
		r.FieldLimit = maxDonorFieldBytes
	}
	trackers := l.client.cfg.Trackers
	defer trackers.NoteEnd(l.peer.ID)
	r.Progress = func(h wire.Header, arrivedBytes int) error {
		trackers.NoteProgress(l.peer.ID, h, arrivedBytes)
		if !trackers.Delivers(l.peer.ID) {
			return nil
		}
		// A manifest or a catalogue may take as long as it keeps arriving.
		return conn.SetReadDeadline(time.Now().Add(wire.Silence))
	}
	return l.stream.serve(l.ctx, r, func(m wire.Message) error {
		defer trackers.NoteEnd(l.peer.ID)
		return l.handle(m)
	})
}

// askSuccessor asks the peer that has answered at a seed's address for its catalogue, and for nothing else. If the seed has
// lost its key, that catalogue lists its new id. The peer need not be trusted, because a catalogue is signed.
func (l *link) askSuccessor(id wire.PeerID) error {
	cfg := l.client.cfg
	successor := wire.Peer{ID: id, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: l.peer.Addrs}
	envelope, err := SwapCatalogs(l.ctx, cfg.Host, successor, cfg.Metadata.Catalog().Version, nil)
	if envelope == nil {
		return err
	}
	return takeCatalog(cfg.Metadata, &wire.Catalog{Envelope: envelope})
}

func (l *link) handle(message wire.Message) error {
	c := l.client
	if l.introducer.Hear(message) {
		return nil
	}
	switch m := message.(type) {
	case *wire.Catalog:
		return takeCatalog(c.cfg.Metadata, m)
	case *wire.Manifest:
		// The manifest is kept even if whoever asked for it has stopped waiting.
		c.cfg.Trackers.TakeManifest(l.peer.ID, m)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	l.late = false
	if state, ok := message.(*wire.State); ok {
		if !l.attached {
			l.attached = true
			l.attachedAt = time.Now()
			c.seenByDonor = c.seenByDonor || (!l.seed && c.cfg.Host.Self().Reach == wire.ReachCone)
		}
		l.state = *state
		return nil
	}
	if len(l.unanswered) == 0 || l.unanswered[0].kind != message.Kind() {
		return fmt.Errorf("%w: a stand-in sent a message of kind %d, which answers none of this node's queries", wire.ErrMalformed, message.Kind())
	}
	c.cfg.Trackers.Pauses.Note(l.peer.ID, l.unanswered[0].topic, message)
	l.unanswered[0].answer <- message
	l.owesManifest = l.owesManifest && message.Kind() != wire.KindManifest
	l.unanswered = l.unanswered[1:]
	return nil
}

// explore asks a newly connected stand-in about the slices whose holders are being searched for. It then regularly asks
// for that peer's list of other stand-ins.
func (l *link) explore() {
	c := l.client
	if refs := c.soughtRefs(); len(refs) > 0 {
		l.lookup(l.ctx, &wire.Lookup{Class: wire.ClassExtra, Refs: refs, Unlisted: true})
	}
	for {
		if lists, err := l.sources(l.ctx, &wire.FindNeighbours{Count: maxCandidates}, 1); err == nil {
			c.mu.Lock()
			l.candidates = lists[0][:min(len(lists[0]), maxCandidates)]
			l.explored = true
			c.mu.Unlock()
		}
		if !ctxtime.Sleep(l.ctx, candidatesLast) {
			return
		}
	}
}

// ask returns the stand-in's answer to a message.
func ask[A wire.Message](ctx context.Context, l *link, message wire.Message) (none A, _ error) {
	c := l.client
	answer := make(chan wire.Message, 1)
	// The query is written in the background, so that a stand-in that does not read cannot block the caller.
	go func() {
		// Holding the write lock keeps the queries listed in the order in which they are sent.
		l.stream.writing.Lock()
		defer l.stream.writing.Unlock()
		c.mu.Lock()
		forManifest := none.Kind() == wire.KindManifest
		// Only one manifest is asked for at a time, since a second copy would only queue behind the first.
		topic := trackerclient.TopicOf(message)
		mustWait := (forManifest && l.owesManifest) || c.cfg.Trackers.Pauses.Holds(l.peer.ID, topic)
		room := len(l.unanswered) < maxUnanswered && !mustWait
		if room {
			l.owesManifest = l.owesManifest || forManifest
			l.unanswered = append(l.unanswered, query{kind: none.Kind(), topic: topic, answer: answer})
		}
		c.mu.Unlock()
		if room {
			l.stream.writeLocked(message)
		} else {
			answer <- nil
		}
	}()

	select {
	case m := <-answer:
		if m, ok := m.(A); ok {
			return m, nil
		}
	case <-l.ctx.Done():
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			c.mu.Lock()
			l.late = len(l.unanswered) > 0
			c.mu.Unlock()
		}
	}
	return none, errUnanswered
}

// sources sends a query that is answered with lists of peers. It gives the peers'
// addresses to the Host, which checks them before dialling.
func (l *link) sources(ctx context.Context, message wire.Message, lists int) ([][]wire.Source, error) {
	answer, err := ask[*wire.Sources](ctx, l, message)
	if err != nil {
		return nil, err
	}
	if len(answer.Lists) != lists {
		l.stop()
		return nil, fmt.Errorf("%w: a stand-in answered a lookup with %d lists of sources, but %d were asked for", wire.ErrMalformed, len(answer.Lists), lists)
	}
	self := l.client.cfg.Host.Self().ID
	for i, list := range answer.Lists {
		// Drop any seed from a list of sources that a donor has sent, because the scheduler would remember the seed's
		// address, and a donor may lie about it.
		list = slices.DeleteFunc(list, func(s wire.Source) bool { return s.ID == self || (!l.seed && l.client.isSeed(s.ID)) })
		answer.Lists[i] = list
	}
	if l.seed {
		l.takeSeedsWord(answer.Lists)
	}
	for _, list := range answer.Lists {
		for i := range list {
			if !l.client.isSeed(list[i].ID) {
				list[i].Peer = l.introducer.Refer(list[i].Peer)
			}
		}
	}
	return answer.Lists, nil
}

// takeSeedsWord processes a list of sources from a seed that is standing in. It fills in the seed's own address, and
// remembers the listed peers in case the seed fails too.
func (l *link) takeSeedsWord(lists [][]wire.Source) {
	for _, list := range lists {
		if i := slices.IndexFunc(list, func(s wire.Source) bool { return s.ID == l.peer.ID }); i >= 0 {
			list[i].Peer = l.peer
		}
	}
	l.client.cfg.Trackers.Remember(lists)
}

// lookup returns the stand-in's sources of each slice, or nil. A holder among them ends any search for that slice.
func (l *link) lookup(ctx context.Context, query *wire.Lookup) [][]wire.Source {
	c := l.client
	told := *query
	told.Refs = c.mayTell(l, query.Refs)
	if len(told.Refs) == 0 {
		return nil
	}
	answers, err := l.sources(ctx, &told, len(told.Refs))
	if err != nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	lists := make([][]wire.Source, len(query.Refs))
	for i, ref := range query.Refs {
		if k := slices.Index(told.Refs, ref); k >= 0 {
			lists[i] = answers[k][:min(len(answers[k]), wire.MaxSources)]
		}
		if c.hasHolder(lists[i]) {
			l.usefulAt = time.Now()
			delete(c.sought, ref)
		}
	}
	return lists
}

// Swapped is a stand-in's answer to Swap.
type Swapped struct {
	// Envelope is its catalogue, unverified, or nil if that is no later than the version which it was told of.
	Envelope []byte
	// Ticket is that of the invite which it has proved.
	Ticket network.Ticket
	// CutShort means that it had begun to send a catalogue, which did not arrive.
	CutShort bool
}

// SwapCatalogs is like Swap, but returns only the envelope.
func SwapCatalogs(ctx context.Context, host *network.Host, peer wire.Peer, version uint64, offered []byte) (envelope []byte, _ error) {
	answer, err := Swap(ctx, host, peer, version, offered)
	return answer.Envelope, err
}

// Swap asks a stand-in for a catalogue that is later than a version. It first gives the stand-in
// the offered one, unless that is nil or too long.
func Swap(ctx context.Context, host *network.Host, peer wire.Peer, version uint64, offered []byte) (Swapped, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.Silence)
	defer cancel()
	conn, err := host.Dial(ctx, peer, network.StandIn, network.DialOptions{})
	if err != nil {
		return Swapped{}, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var messages []wire.Message
	if offered != nil && len(offered) <= maxOfferedBytes {
		messages = append(messages, &wire.Catalog{Envelope: offered})
	}
	if err := wire.Write(conn, append(messages, &wire.Attach{Role: wire.Chatter, CatalogVersion: version})...); err != nil {
		return Swapped{}, err
	}
	r := wire.NewReader(conn)
	r.FieldLimit = maxDonorFieldBytes
	r.Weights = wire.RefuseWeights
	begun := false
	r.Admit = func(h wire.Header) error {
		begun = h.Kind == wire.KindCatalog
		return nil
	}
	for {
		switch m, err := r.Read(); m := m.(type) {
		case *wire.Catalog:
			return Swapped{Envelope: m.Envelope, Ticket: conn.Ticket()}, nil
		case *wire.State, nil:
			return Swapped{Ticket: conn.Ticket(), CutShort: begun}, err
		}
	}
}
