package web

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/node"
)

// Controls are what the volunteer's page can do, beyond looking.
type Controls struct {
	// API answers OpenAI's chat completions.
	API http.Handler
	// Chatter starts the volunteer's chatter, if need be.
	Chatter func() (*node.Node, error)
	// Settings returns those that have been given a value, as it was written.
	Settings func(context.Context) (map[string]string, error)
	// Change applies a setting and saves it, as kestrel config does. An empty value is the default.
	Change func(ctx context.Context, name, value string) error
}

// pageSettings are those that the page may see and change. The others include secrets.
func pageSettings() []string {
	return []string{"paused", "max-upload", "max-download", "monthly-cap", "quiet-hours", "cache", "disk"}
}

// Mount adds the controls' paths to the mux that has the volunteer's page.
func (c Controls) Mount(mux *http.ServeMux) {
	(&replies{api: c.API}).mount(mux)
	mux.Handle("POST /ui/idle", jsonHandler(c.setIdleGoal))
	mux.Handle("GET /ui/limits", jsonHandler(c.limits))
	mux.Handle("POST /ui/limits", jsonHandler(c.setLimit))
}

// setIdleGoal says what is to be fetched of a model while the link is idle.
func (c Controls) setIdleGoal(r *http.Request) (any, error) {
	n, err := c.Chatter()
	if err != nil {
		return nil, err
	}
	return n.FetchWhenIdle(r.Context(), r.FormValue("model"), node.Goal(r.FormValue("goal")))
}

func (c Controls) limits(r *http.Request) (any, error) {
	settings, err := c.Settings(r.Context())
	shown := make(map[string]string)
	for _, name := range pageSettings() {
		shown[name] = settings[name]
	}
	return shown, err
}

func (c Controls) setLimit(r *http.Request) (any, error) {
	name := r.FormValue("name")
	if !slices.Contains(pageSettings(), name) {
		return nil, fmt.Errorf("the page cannot change %q; use `kestrel config`", name)
	}
	return struct{}{}, c.Change(r.Context(), name, r.FormValue("value"))
}
