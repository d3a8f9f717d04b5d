// Package web serves the volunteer's page, the tracker's, and the swarm's public one.
//
// The volunteer's page and the tracker's are plain files in assets/, embedded in the binary, with no build step and nothing
// loaded from elsewhere. Each polls two JSON endpoints: ui/state for its figures, and ui/map for one byte for each slice of
// a model. Those endpoints are private to the pages, and may change with them.
//
// The handlers do no access control. Package endpoint does that.
package web

import (
	"embed"
	"encoding/json"
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

//go:embed assets
var assets embed.FS

// newSite returns a mux that serves a page, its assets, and the endpoints ui/state and ui/map.
func newSite(page string, state, grid func(*http.Request) (any, error)) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/"+page)
	})
	mux.Handle("GET /assets/", http.FileServerFS(assets))
	mux.Handle("GET /ui/state", jsonHandler(state))
	mux.Handle("GET /ui/map", jsonHandler(grid))
	return mux
}

// selfContained sets a content security policy, so that the browser loads nothing from other sites for the page.
func selfContained(site http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		site.ServeHTTP(w, r)
	})
}

type jsonHandler func(*http.Request) (any, error)

func (h jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := h(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // The write fails only if the page has disconnected.
}

// A grid is what a page needs to draw a model's map: the model's shape, and one cell for each slice.
type grid struct {
	ID    string `json:"id"`
	Dense int    `json:"dense"`
	// Pages is the number of slices that are pages of lookup tables.
	Pages int `json:"pages"`
	// Layers lists the numbers of the layers that have experts.
	Layers  []int  `json:"layers"`
	Experts int    `json:"experts"`
	Cells   []byte `json:"cells"`
}

func newGrid(m *manifest.Manifest, cells []byte) grid {
	g := grid{ID: m.ID().String(), Dense: m.Dense(), Pages: m.FirstExpert() - m.Dense(), Experts: m.Experts(), Cells: cells}
	for i := m.FirstExpert(); i < m.Len(); i += m.Experts() {
		g.Layers = append(g.Layers, m.Layer(i))
	}
	return g
}
