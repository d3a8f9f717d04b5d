package web

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/httpd/release"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

//go:embed public.html
var publicHTML string

// publicLifetime is how long a summary of the swarm is cached, so that many visitors cannot overload the tracker.
const publicLifetime = 2 * time.Second

// Public returns the page that a tracker shows to anyone: the models, the swarm's health, and how to get Kestrel and join.
// It has no script, no volunteer's address or id, and no invite but the public one.
func Public(n *node.Tracker, offer release.Offer) http.Handler {
	page := (&publicPage{node: n, offer: offer}).site()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		welcome := func() bool { return !isBanned(n.Metadata().Catalog(), r) }
		if !welcome() {
			http.Error(w, "The operator has banned your network from this swarm.", http.StatusForbidden)
			return
		}
		page.ServeHTTP(guardedWriter{w, welcome}, r)
	})
}

func (p *publicPage) site() http.Handler {
	p.template = template.Must(template.New("").Parse(publicHTML))
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", p)
	mux.HandleFunc("GET "+catalog.WellKnownPath, p.serveInvite)
	mux.Handle("GET /assets/style.css", http.FileServerFS(assets))
	mux.Handle("GET /assets/icon.svg", http.FileServerFS(assets))
	mux.Handle("GET /"+release.Path, p.offer)
	return selfContained(mux)
}

// Linked is like Public, but serves the page only under a path that has a valid named invite, as the link from kestrel share does.
// Someone who merely finds the port learns nothing.
func Linked(n *node.Tracker, offer release.Offer) http.Handler {
	page := (&publicPage{node: n, offer: offer, amongFriends: true}).site()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, _, hasSlash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		invite, err := catalog.ParseInvite(text)
		welcome := func() bool {
			c := n.Metadata().Catalog()
			// Only the ticket is a secret. The rest of an invite is in the catalogue.
			hasSecret := err == nil && invite.Root == c.Root && c.Lists(invite.Ticket.Key())
			return hasSecret && !isBanned(c, r)
		}
		if !welcome() {
			// A stranger gets one short answer, and nothing that repeats its request, as a redirect would.
			w.Header().Set("Connection", "close")
			http.Error(w, "This link is incomplete, or no longer works. Ask the person who sent it for a new one.", http.StatusNotFound)
			return
		}
		// On a tracker's own port, a visitor's bytes count towards the monthly cap only once it has shown the link.
		if port, ok := r.Context().Value(http.LocalAddrContextKey).(interface{ Admit() }); ok {
			port.Admit()
		}
		// The link is a secret, so the browser must not send it to a site that hosts the downloads.
		w.Header().Set("Referrer-Policy", "no-referrer")
		if !hasSlash {
			http.Redirect(w, r, "/"+invite.String()+"/", http.StatusTemporaryRedirect)
			return
		}
		current := n.Metadata().Catalog().Invite()
		current.Ticket = invite.Ticket
		r = r.WithContext(context.WithValue(r.Context(), linkInviteKey{}, current.String()))
		http.StripPrefix("/"+text, page).ServeHTTP(guardedWriter{w, welcome}, r)
	})
}

// isBanned reports whether the catalogue bans the network from which a request has come.
func isBanned(c catalog.Catalog, r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // A TCP socket's address always parses.
	return slices.ContainsFunc(c.BannedNetworks, func(n netip.Prefix) bool { return n.Contains(from.Addr().Unmap().WithZone("")) })
}

// A guardedWriter fails once its visitor is no longer welcome, so that a download which has begun stops too.
type guardedWriter struct {
	http.ResponseWriter
	welcome func() bool
}

func (w guardedWriter) Write(p []byte) (int, error) {
	if !w.welcome() {
		return 0, errors.New("the operator has shut this visitor out")
	}
	return w.ResponseWriter.Write(p)
}

// Unwrap lets an http.ResponseController set the deadlines of the underlying writer.
func (w guardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// linkInviteKey is the key, in a request's context, of the invite with which the visitor has come.
type linkInviteKey struct{}

type publicPage struct {
	node     *node.Tracker
	offer    release.Offer
	template *template.Template
	// amongFriends is true for the page of kestrel share. Such a swarm is expected to have few donors or none, so the page
	// does not warn of that.
	amongFriends bool

	mu           sync.Mutex
	summary      swarmSummary
	summarisedAt time.Time
}

// A visit holds what the public page's template shows to one visitor.
type visit struct {
	swarmSummary
	// Archive is the release for the visitor's system, or nil if there is none.
	Archive *release.Archive
	Others  []release.Archive
	Site    string
	// Pending means that the download is still being packed.
	Pending bool
	// ShowsCopies says whether the page judges the swarm by its copies. It is false for a swarm among friends.
	ShowsCopies bool
}

func (p *publicPage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v := visit{swarmSummary: p.recentSummary(), Site: p.offer.Site, Pending: p.offer.Pending}
	if invite, ok := r.Context().Value(linkInviteKey{}).(string); ok {
		v.Invite = invite
	}
	v.ShowsCopies = !p.amongFriends
	v.Archive, v.Others = p.offer.For(r.UserAgent())
	if v.Pending {
		w.Header().Set("Refresh", "10")
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_ = p.template.Execute(w, v) // The write fails only if the visitor has disconnected.
}

// serveInvite gives the public invite to kestrel join.
func (p *publicPage) serveInvite(w http.ResponseWriter, _ *http.Request) {
	invite, ok := p.node.Metadata().PublicInvite()
	if !ok {
		http.Error(w, "This swarm is by invitation.", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprintln(w, invite)
}

func (p *publicPage) recentSummary() swarmSummary {
	p.mu.Lock()
	defer p.mu.Unlock()
	library := p.node.Metadata()
	// The catalogue is read before the status. If a newer one arrives in between, the next visit replaces the summary.
	c := library.Catalog()
	if time.Since(p.summarisedAt) >= publicLifetime || c.Version != p.summary.catalogVersion {
		p.summary = summarise(c, library, p.node.Tracker().Status())
		p.summarisedAt = time.Now()
	}
	return p.summary
}

type swarmSummary struct {
	Healthy          bool
	Health           string
	Chatters, Donors int
	Disk, Lack       units.Bytes
	Models           []modelSummary
	// Suggested is the model that the page's command names. It is empty if the command needs none.
	Suggested string
	// Invite is the swarm's public invite. It is empty if the swarm has none, or this tracker was not started with it.
	Invite string

	catalogVersion uint64
}

type modelSummary struct {
	catalog.Model
	Size         units.Bytes
	Copied       bool
	CopiedSlices int
	Verdict      string
	Synthetic    bool
	// FirstToken and FirstReply are how much a first chat downloads before its first token, and by the end of its reply.
	// They are zero if that is not known.
	FirstToken, FirstReply units.Bytes
}

func summarise(c catalog.Catalog, library *metadata.Store, status wire.Status) swarmSummary {
	s := swarmSummary{Donors: status.Donors, Disk: units.Bytes(status.DiskBytes), Lack: units.Bytes(status.Lack.Bytes), catalogVersion: c.Version}
	if invite, ok := library.PublicInvite(); ok {
		s.Invite = invite.String()
	}
	for _, peers := range status.Peers {
		if peers.Role == wire.Chatter.String() {
			s.Chatters += peers.Count
		}
	}
	for _, m := range c.Models {
		s.Models = append(s.Models, summariseModel(m, library, status))
	}
	switch {
	case !status.Ready:
		s.Health = "The tracker has just started, so these counts are too low"
	case slices.ContainsFunc(s.Models, func(m modelSummary) bool { return !m.Copied }):
		s.Health = "Some models have too few copies"
	case !status.Vouches():
		s.Healthy = true
		s.Health = "Donors report 3 copies of every model, but are not vouched for"
	default:
		s.Healthy = true
		s.Health = "Every model has enough copies"
	}
	// A projector counts for the swarm's health, but is no model that a visitor could run.
	s.Models = slices.DeleteFunc(s.Models, func(m modelSummary) bool { return m.Facts.Purpose == gguf.Projecting })
	if at := slices.IndexFunc(s.Models, func(m modelSummary) bool { return m.Facts.Purpose == gguf.Chat }); at >= 0 && len(s.Models) > 1 {
		s.Suggested = s.Models[at].Name
	}
	return s
}

func summariseModel(m catalog.Model, library *metadata.Store, status wire.Status) modelSummary {
	s := modelSummary{Model: m, Size: units.Bytes(m.Bytes), Verdict: "counting copies"}
	s.Synthetic = m.Engine == manifest.EngineSynth
	if known, ok := library.Model(m.ID()); ok && !s.Synthetic {
		firstToken, firstReply := estimate.FirstChat(known.Layout)
		s.FirstToken = units.Bytes(firstToken)
		s.FirstReply = units.Bytes(firstReply)
	}
	i := slices.IndexFunc(status.Models, func(kept wire.ModelStatus) bool { return kept.Name == m.Name })
	if i < 0 {
		return s
	}
	kept := status.Models[i]
	for _, count := range kept.ByCopies[min(wire.Floor, len(kept.ByCopies)):] {
		s.CopiedSlices += count
	}
	goal := "copied"
	if status.Vouches() {
		goal = "ready"
	}
	switch {
	case kept.MinCopies >= wire.Floor:
		s.Copied = true
		s.Verdict = goal
	case kept.ReadyInS > 0:
		s.Verdict = fmt.Sprintf("%s in about %d min", goal, (kept.ReadyInS+59)/60)
	case status.Ready:
		s.Verdict = "too few copies"
	}
	return s
}
