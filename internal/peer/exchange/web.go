package exchange

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The scheduler takes a model's web server for a seed, whose id is the hash of the model's manifest.
// This file stands in for the connection to it.

const (
	// webUplinkBytesPerS is what a web server is said to have: more than any downlink.
	webUplinkBytesPerS = 10_000_000_000
	// A server that sends wrong bytes is not called again for a second, doubled for each further lie, up to maxLies.
	maxLies = 9
	// webGrace is how long a server's requests may all fail before it is dropped.
	webGrace = 3 * time.Second
)

// webServer is what is known of one model's server. The Exchange's lock guards it.
type webServer struct {
	*webseed.Server
	url     string
	link    *webLink // nil unless the scheduler has it as a neighbour
	trouble error    // why it last failed, unless it has delivered a slice since
	lies    int      // halved by each sound slice
	resting time.Time
}

// webLink is a session with a server.
type webLink struct {
	x      *Exchange
	server *webServer
	model  *manifest.Manifest
	seed   *webseed.Seed
	ctx    context.Context
	cancel context.CancelFunc

	failingSince time.Time // zero unless a request has failed since the last chunk; the Exchange's lock guards it
}

func webID(m manifest.Hash) wire.PeerID { return wire.PeerID(m) }

// onWeb returns the entry of the model whose web server has this id.
func (x *Exchange) onWeb(id wire.PeerID) (catalog.Model, bool) {
	entry, _ := x.cfg.Metadata.Catalog().Model(manifest.Hash(id).ModelID())
	return entry, entry.URL != "" && webID(entry.Manifest) == id
}

func (x *Exchange) isWebServer(id wire.PeerID) bool {
	_, ok := x.onWeb(id)
	return ok
}

// origin implements schedule.Config.Origin.
func (x *Exchange) origin(seed wire.PeerID, model manifest.ModelID) schedule.Origin {
	entry, _ := x.cfg.Metadata.Catalog().Model(model)
	switch {
	case entry.URL != "" && seed == webID(entry.Manifest):
		return schedule.WebOrigin
	case entry.URL != "" || x.web[seed] != nil:
		return schedule.NoOrigin
	default:
		return schedule.SeedOrigin
	}
}

// withWeb adds each slice's web server to a tracker's answer, which may be nil.
func (x *Exchange) withWeb(refs []manifest.Ref, sources [][]wire.Source) [][]wire.Source {
	for i, ref := range refs {
		entry, _ := x.cfg.Metadata.Catalog().Model(ref.Model)
		if entry.URL == "" || x.cfg.Web == nil {
			continue
		}
		for len(sources) <= i {
			sources = append(sources, nil)
		}
		peer := wire.Peer{ID: webID(entry.Manifest), Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{entry.URL}}
		sources[i] = append(sources[i], wire.Source{Peer: peer, Whole: true, UpBytesPerS: webUplinkBytesPerS})
	}
	return sources
}

// dialWeb ends in a call of the scheduler's Connected or DialFailed. It runs under the lock.
func (x *Exchange) dialWeb(entry catalog.Model) {
	id := webID(entry.Manifest)
	m := x.models[entry.ID()]
	s, err := x.webServer(m, entry.URL)
	rest := time.Until(s.resting)
	effects{x}.background(dialTimeout, func(ctx context.Context) {
		var route httprange.Route
		if err == nil && rest <= 0 {
			route, err = s.Ping(ctx)
		}
		x.do(func() {
			switch {
			case err != nil:
				s.failed(x, err)
				x.sched.DialFailed(id)
			case rest > 0:
				x.sched.DialFailed(id)
			default:
				x.joinWeb(s, m, route)
			}
		})
	})
}

// webServer returns the record of a model's server, which is new if the operator has moved the model.
func (x *Exchange) webServer(m *manifest.Manifest, url string) (s *webServer, err error) {
	id := webID(m.Hash())
	if s := x.web[id]; s != nil && s.Server != nil && s.url == url {
		return s, nil
	}
	s = &webServer{url: url}
	s.Server, err = webseed.NewServer(x.cfg.Web, m, url)
	x.web[id] = s
	return s, err
}

func (s *webServer) failed(x *Exchange, err error) {
	if s.trouble == nil {
		x.cfg.Log.Info("a model's web server failed", "url", s.url, "err", err)
	}
	s.trouble = err
}

func (x *Exchange) joinWeb(s *webServer, m *manifest.Manifest, ping httprange.Route) {
	l := &webLink{x: x, server: s, model: m}
	l.ctx, l.cancel = context.WithCancel(x.ctx)
	var pacer webseed.Pacer
	if download, ok := x.cfg.Host.PaceDownload(ping.Server); ok {
		download.Timed(ping.SentAt) // before our requests have made a queue
		pacer = download
		context.AfterFunc(l.ctx, download.Close)
	}
	l.seed = webseed.NewSeed(s.Server, l, pacer)
	s.link = l
	if !x.sched.Connected(l.id(), netip.Prefix{}) {
		l.close()
		return
	}
	x.sched.Receive(l.id(), &wire.Greeting{UpBytesPerS: webUplinkBytesPerS, NoHelp: true})
	x.work.Go(func() { l.seed.Run(l.ctx) })
}

// closeMovedWeb ends the sessions with servers that the catalogue no longer names. It runs under the lock.
func (x *Exchange) closeMovedWeb() {
	for id, s := range x.web {
		if entry, _ := x.onWeb(id); s.link != nil && entry.URL != s.url {
			s.link.drop()
		}
	}
}

// withWebTrouble adds to a fetch's error what is wrong with the model's web server, if anything.
func (x *Exchange) withWebTrouble(model manifest.ModelID, err error) error {
	if s := x.web[webID(x.models[model].Hash())]; s != nil && s.trouble != nil {
		return fmt.Errorf("%w; the model's web server failed too: %w", err, s.trouble)
	}
	for ref := range x.assemblies {
		if ref.Model == model {
			return fmt.Errorf("%w; the model's web server sent no whole slice in that time, so on a slow link raise --patience", err)
		}
	}
	return err
}

func (l *webLink) id() wire.PeerID { return webID(l.model.Hash()) }

func (l *webLink) close() {
	l.cancel()
	l.server.link = nil
}

// drop ends the session, and tells the scheduler.
func (l *webLink) drop() {
	l.close()
	l.x.sched.Disconnected(l.id())
}

// report is like Exchange.do, unless the session has ended.
func (l *webLink) report(events func()) {
	l.x.do(func() {
		if l.server.link == l {
			events()
		}
	})
}

// send takes a message from the scheduler. It runs under the lock.
func (l *webLink) send(m wire.Message) {
	switch m := m.(type) {
	case *wire.Request:
		l.seed.Request(m)
	case *wire.Ping:
		l.x.work.Go(func() {
			if _, err := l.server.Ping(l.ctx); err == nil {
				l.report(func() { l.x.sched.Receive(l.id(), &wire.Ping{Reply: true}) })
			}
		})
	}
}

// Failed implements webseed.Receiver. One failed request costs only itself: the scheduler hears "busy", and asks again.
// A server that fails and delivers nothing for a while is dropped, and called again later.
func (l *webLink) Failed(slice int, chunks manifest.ChunkSet, err error) {
	l.report(func() {
		l.server.failed(l.x, err)
		if l.failingSince.IsZero() {
			l.failingSince = time.Now()
		}
		if time.Since(l.failingSince) > webGrace {
			l.drop()
			return
		}
		l.x.sched.Receive(l.id(), &wire.Refuse{Ref: l.model.Ref(slice), Chunks: chunks, Busy: true})
	})
}

// lied rests a server whose bytes for a slice were wrong. It is not shunned for an hour as a peer would be,
// because it may be the only source, and a cache on the way may have been at fault. It runs under the lock.
func (l *webLink) lied(err error) {
	s := l.server
	l.x.discardAssemblies(l.model.ID())
	if s.link != l {
		return
	}
	s.failed(l.x, err)
	s.resting = time.Now().Add(time.Second << s.lies)
	s.lies = min(s.lies+1, maxLies)
	l.drop()
}

// proved notes that a whole slice from the server was sound. It runs under the lock.
func (s *webServer) proved() { s.trouble, s.lies = nil, s.lies/2 }
