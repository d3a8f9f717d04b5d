package web

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

//go:embed public.html
var publicHTML string

// publicLifetime is how long one rendering of the public page is served, so that no crowd of readers can load the tracker.
const publicLifetime = 2 * time.Second

// Public returns the page that a tracker shows to anyone: the models, the swarm's health and how to join.
// It has no script, no volunteer's address or id, and no invite but the public one.
func Public(n *node.Node) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", &publicPage{node: n, template: template.Must(template.New("").Parse(publicHTML))})
	mux.Handle("GET /assets/style.css", http.FileServerFS(assets))
	mux.Handle("GET /assets/icon.svg", http.FileServerFS(assets))
	return selfContained(mux)
}

type publicPage struct {
	node     *node.Node
	template *template.Template

	mu         sync.Mutex
	html       []byte
	renderedAt time.Time
}

func (p *publicPage) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	html, err := p.render()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = w.Write(html) // a reader who has gone needs no answer
}

func (p *publicPage) render() ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.renderedAt) < publicLifetime {
		return p.html, nil
	}
	var html bytes.Buffer
	if err := p.template.Execute(&html, summarise(p.node.Metadata().Catalog(), p.node.Tracker().Status())); err != nil {
		return nil, err
	}
	p.html, p.renderedAt = html.Bytes(), time.Now()
	return p.html, nil
}

type swarmSummary struct {
	Healthy          bool
	Health           string
	Chatters, Donors int
	Disk, Lack       units.Bytes
	Models           []modelSummary
	Invite           string // empty unless anyone may join
}

type modelSummary struct {
	catalog.Model
	Size       units.Bytes
	Safe       bool
	SafeSlices int
	Verdict    string
}

func summarise(c catalog.Catalog, status wire.Status) swarmSummary {
	s := swarmSummary{Donors: status.Donors, Disk: units.Bytes(status.DiskBytes), Lack: units.Bytes(status.Lack.Bytes)}
	if c.Version > 0 && !c.Closed {
		s.Invite = c.Invite().String()
	}
	for _, peers := range status.Peers {
		if peers.Role == wire.Chatter.String() {
			s.Chatters += peers.Count
		}
	}
	for _, m := range c.Models {
		s.Models = append(s.Models, summariseModel(m, status))
	}
	switch {
	case !status.Ready:
		s.Health = "The tracker has just started, so these counts are too low"
	case slices.ContainsFunc(s.Models, func(m modelSummary) bool { return !m.Safe }):
		s.Health = "Some models have too few copies"
	default:
		s.Healthy, s.Health = true, "The swarm is healthy"
	}
	return s
}

func summariseModel(m catalog.Model, status wire.Status) modelSummary {
	s := modelSummary{Model: m, Size: units.Bytes(m.Bytes), Verdict: "counting"}
	i := slices.IndexFunc(status.Models, func(kept wire.ModelStatus) bool { return kept.Name == m.Name })
	if i < 0 {
		return s
	}
	kept := status.Models[i]
	for _, count := range kept.ByCopies[min(wire.Floor, len(kept.ByCopies)):] {
		s.SafeSlices += count
	}
	switch {
	case kept.LeastCopies >= wire.Floor:
		s.Safe, s.Verdict = true, "ready"
	case kept.ReadyInS > 0:
		s.Verdict = fmt.Sprintf("ready in about %d min", (kept.ReadyInS+59)/60)
	case status.Ready:
		s.Verdict = "too few copies"
	}
	return s
}
