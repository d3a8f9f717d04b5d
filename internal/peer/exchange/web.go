package exchange

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A model that was published at a web server has that server as a source. This file connects to it when the
// scheduler says so, and reports how its requests fare. File assemble.go takes the chunks that it sends.

const (
	// A web server that sends wrong bytes is not dialled again for a second. That wait doubles each further time that it does so,
	// and maxMismatches is the most times that it doubles.
	maxMismatches = 9
	// webGrace is how long a server's requests may all fail before it is dropped.
	webGrace = 3 * time.Second
)

// webServer is what is known of one model's web server. The Exchange's lock guards it.
type webServer struct {
	*webseed.Server
	url string
	// link is the session with the server, or nil if it is not connected.
	link *webLink
	// lastErr says why the server last failed. It is nil if the server has delivered a whole slice since.
	lastErr error
	// mismatches counts the slices that the server has sent wrong. Each correct slice halves the count.
	mismatches int
	// wrongSlices counts, by index, the times that each slice has come wrong.
	wrongSlices map[uint32]int
	// backoffUntil is the time before which the server is not contacted, because it sent wrong bytes.
	backoffUntil time.Time
	// wrongAt is when the server last sent wrong bytes.
	wrongAt time.Time
}

// webLink is a session with a web server.
type webLink struct {
	x       *Exchange
	server  *webServer
	model   *manifest.Manifest
	session *webseed.Session
	ctx     context.Context
	cancel  context.CancelFunc

	// failingSince is when the first request failed since the last chunk came, or zero if none has. The Exchange's lock guards it.
	failingSince time.Time
}

// webServers implements schedule.WebServers. Its methods run under the Exchange's lock.
type webServers struct{ *Exchange }

func (x webServers) Origin(model manifest.ModelID) schedule.Origin {
	switch {
	case webURL(x.cfg.Metadata, model) == "":
		return schedule.SeedOrigin
	case x.cfg.Web == nil:
		return schedule.NoOrigin
	default:
		return schedule.WebOrigin
	}
}

func (x webServers) Dial(model manifest.ModelID) {
	m := x.models[model]
	s, err := x.server(m)
	inBackoff := time.Until(s.backoffUntil) > 0
	effects(x).background(dialTimeout, func(ctx context.Context) {
		var route httprange.Route
		if err == nil && !inBackoff {
			route, err = s.Ping(ctx)
		}
		x.do(func() {
			switch {
			case err != nil:
				s.failed(x.Exchange, err)
				x.sched.FromWeb.DialFailed(model)
			case inBackoff:
				x.sched.FromWeb.DialFailed(model)
			default:
				x.connect(s, m, route)
			}
		})
	})
}

func (x webServers) Request(model manifest.ModelID, r *wire.Request) {
	x.web[model].link.request(r)
}

func (x webServers) Ping(model manifest.ModelID) {
	l := x.web[model].link
	x.work.Go(func() {
		if l.server.Rationed() {
			l.report(func() { x.sched.FromWeb.PingNeedless(model) })
		} else if _, err := l.server.Ping(l.ctx); err == nil {
			l.report(func() { x.sched.FromWeb.PingAnswered(model) })
		}
	})
}

func (x webServers) HangUp(model manifest.ModelID) { x.web[model].link.close() }

// webURL returns the address that the catalogue gives for a model, or "" if it gives none.
func webURL(meta *metadata.Store, model manifest.ModelID) string {
	entry, _ := meta.Catalog().Model(model)
	return entry.URL
}

// server returns the record of a model's server. It starts a new record if the operator has moved the model.
func (x webServers) server(m *manifest.Manifest) (s *webServer, err error) {
	url := webURL(x.cfg.Metadata, m.ID())
	known := x.web[m.ID()]
	isCurrent := known != nil && known.Server != nil && known.url == url
	if isCurrent {
		return known, nil
	}
	s = &webServer{url: url, wrongSlices: make(map[uint32]int)}
	s.Server, err = webseed.NewServer(x.cfg.Web, m, url)
	x.web[m.ID()] = s
	return s, err
}

// connect starts a session with a server that has answered a ping, and offers it to the scheduler.
func (x webServers) connect(s *webServer, m *manifest.Manifest, ping httprange.Route) {
	l := &webLink{x: x.Exchange, server: s, model: m}
	l.ctx, l.cancel = context.WithCancel(x.ctx)
	var pacer webseed.Pacer
	if download, ok := x.cfg.Host.PaceDownload(ping.Server); ok {
		// Give the governor the ping's round trip as a baseline, since it was timed before this node's requests could build a
		// queue.
		download.Timed(ping.SentAt)
		pacer = download
		context.AfterFunc(l.ctx, download.Close)
	}
	l.session = webseed.NewSession(s.Server, l, pacer)
	s.link = l
	if !x.sched.FromWeb.Connected(m.ID()) {
		l.close()
		return
	}
	x.work.Go(func() { l.session.Run(l.ctx) })
}

// dropMoved ends the sessions with servers that the catalogue no longer names.
func (x webServers) dropMoved() {
	for model, s := range x.web {
		if s.link != nil && webURL(x.cfg.Metadata, model) != s.url {
			s.link.drop()
		}
	}
}

// excuse extends the deadline of a fetch whose web server is up, and only limits requests. A chat does not wait out a long limit.
func (x webServers) excuse(f *fetch) {
	model := f.missing[0].Model
	s := x.web[model]
	if s == nil || s.Server == nil || !f.userWaits() {
		return
	}
	if s.Rationed() {
		f.patience.seedBusy()
	}
	if isPull := f.class == wire.ClassPrefetch; isPull {
		f.patience.webBusy(s.StatedWait())
	}
}

// forgive ends the backoff from a server that has sent wrong bytes, if that has lasted a third of the patience of a user who waits.
// The server may have been fixed, and a longer backoff would fail a fetch that never asked it.
func (x webServers) forgive(f *fetch) {
	const triesInPatience = 3
	s := x.web[f.missing[0].Model]
	if s == nil || !f.userWaits() || time.Since(s.wrongAt) < x.cfg.Patience/triesInPatience {
		return
	}
	s.backoffUntil = time.Time{}
	for _, ref := range f.missing {
		if s.wrongSlices[ref.Index] > 0 {
			x.sched.FromWeb.Withhold(ref, 0)
		}
	}
}

// statedWait returns how much longer a model's web server has asked to be left alone, if that is worth waiting out.
func (x webServers) statedWait(model manifest.ModelID) time.Duration {
	if s := x.web[model]; s != nil && s.Server != nil {
		return s.StatedWait()
	}
	return 0
}

// explain adds to a fetch's error what is wrong with the model's web server, if anything is.
func (x webServers) explain(model manifest.ModelID, err error) error {
	if s := x.web[model]; s != nil && s.lastErr != nil {
		return fmt.Errorf("%w; the model's web server failed too: %w", err, s.lastErr)
	}
	for ref := range x.assemblies {
		if ref.Model == model {
			return fmt.Errorf("%w; the model's web server sent no whole slice in that time, so on a slow link raise --patience", err)
		}
	}
	return err
}

// failed records why a server has failed. Only the first failure of a series is logged.
func (s *webServer) failed(x *Exchange, err error) {
	if s.lastErr == nil {
		x.cfg.Log.Info("a download from a model's web server failed", "url", s.url, "err", err)
	}
	s.lastErr = err
}

// sliceVerified notes that a whole slice from the server matched the manifest.
func (s *webServer) sliceVerified() {
	s.lastErr = nil
	s.mismatches /= 2
}

func (l *webLink) close() {
	l.cancel()
	l.server.link = nil
}

// drop ends the session, and tells the scheduler.
func (l *webLink) drop() {
	l.close()
	l.x.sched.FromWeb.Disconnected(l.model.ID())
}

// report passes events to the scheduler as Exchange.do does, unless the session has ended.
func (l *webLink) report(events func()) {
	l.x.do(func() {
		if l.server.link == l {
			events()
		}
	})
}

// Failed implements webseed.Receiver. After a single failed request the scheduler just asks again.
// A server that has failed and delivered nothing for webGrace is dropped, and dialled again later.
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
		l.x.sched.FromWeb.Failed(l.model.Ref(slice), chunks)
	})
}

// sentWrongBytes backs off from a server whose bytes for a slice did not match the manifest. It is not avoided for an hour as
// a peer would be, because it may be the only source, and a cache on the way may have been at fault. It runs under the lock.
//
// A slice that comes wrong again says nothing new of the others, so the backoff then grows for that slice alone.
func (l *webLink) sentWrongBytes(ref manifest.Ref, err error) {
	s := l.server
	l.x.discardAssemblies(l.model.ID())
	l.x.endWebExtensions(l.model.ID())
	if s.link != l {
		return
	}
	s.failed(l.x, err)
	s.ForgetRedirects()
	s.wrongAt = time.Now()
	repeats := s.wrongSlices[ref.Index]
	s.wrongSlices[ref.Index]++
	if repeats > 0 {
		l.x.sched.FromWeb.Withhold(ref, (time.Second << min(repeats, maxMismatches)).Seconds())
	} else {
		s.backoffUntil = time.Now().Add(time.Second << s.mismatches)
		s.mismatches = min(s.mismatches+1, maxMismatches)
	}
	l.drop()
}
