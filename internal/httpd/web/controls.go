package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Controls serves the actions on the volunteer's page: chatting, starting a background download, removing a model,
// donating, changing limits, and installing llama.cpp.
type Controls struct {
	// API answers OpenAI's chat completions.
	API http.Handler
	// Replies, unless it is nil, keeps the page's replies from one Mount to the next.
	Replies *Replies
	// Chatter returns the volunteer's chatter, and starts it if it is not running yet.
	Chatter func() (*node.Chatter, error)
	// Settings returns each setting that has been given a value, with the value as it was written.
	Settings func(context.Context) (map[string]string, error)
	// Change applies a setting and saves it, as kestrel config does. An empty value is the default.
	Change func(ctx context.Context, name, value string) error
	// Overrides has, for each setting that a flag or a variable gave at the start, that flag or variable with its value.
	// It will outrank a saved value at the next start too.
	Overrides map[string]string
	// Donation is nil if the process cannot start or stop donating.
	Donation Donation
	// InstallEngine downloads llama.cpp, and LacksEngine reports whether that is needed. Both may be nil.
	InstallEngine func(context.Context) error
	LacksEngine   func() bool
}

// Donation starts and stops the donating of disk.
type Donation interface {
	// Start begins to donate disk of a size, such as 20GB, once no reply is in progress. The page may be away for a moment
	// after it has returned.
	Start(ctx context.Context, size string) error
	// Stop makes the donor pass its copies on, and delete each once that is safe. It does not wait for that.
	Stop(context.Context) error
	// UnservedBytes returns the size of the donated copies that are on the disk while no donor is running.
	UnservedBytes() int64
	// Leaving reports whether the donor has been stopped in that way.
	Leaving() bool
}

// pageSettings returns the settings that the page may see and change. The rest are withheld, since some of them are secrets.
func pageSettings() []string {
	return []string{"paused", "max-upload", "max-download", "monthly-cap", "quiet-hours", "cache", "disk"}
}

// Mount adds the controls' paths to the mux that has the volunteer's page.
func (c Controls) Mount(mux *http.ServeMux) {
	cmp.Or(c.Replies, new(Replies)).mount(mux, c.API)
	mux.Handle("POST /ui/idle", jsonHandler(c.setIdleGoal))
	mux.Handle("GET /ui/limits", jsonHandler(c.limits))
	mux.Handle("POST /ui/limits", jsonHandler(c.setLimit))
	mux.Handle("POST /ui/remove", jsonHandler(c.remove))
	mux.Handle("GET /ui/donation", jsonHandler(c.donation))
	mux.Handle("GET /ui/engine", jsonHandler(func(*http.Request) (any, error) { return c.LacksEngine != nil && c.LacksEngine(), nil }))
	if c.InstallEngine != nil {
		mux.Handle("POST /ui/engine", jsonHandler(func(r *http.Request) (any, error) { return nil, c.InstallEngine(r.Context()) }))
	}
	if c.Donation != nil {
		mux.Handle("POST /ui/donation", jsonHandler(c.donate))
		mux.Handle("DELETE /ui/donation", jsonHandler(func(r *http.Request) (any, error) { return nil, c.Donation.Stop(r.Context()) }))
	}
}

// remove does what kestrel rm does, and returns the bytes freed.
func (c Controls) remove(r *http.Request) (any, error) {
	n, err := c.Chatter()
	if err != nil {
		return nil, err
	}
	return n.Remove(r.Context(), r.FormValue("model"))
}

func (c Controls) donation(*http.Request) (any, error) {
	var state struct {
		Leaving       bool  `json:"leaving"`
		UnservedBytes int64 `json:"unserved_bytes"`
	}
	if c.Donation != nil {
		state.Leaving = c.Donation.Leaving()
		state.UnservedBytes = c.Donation.UnservedBytes()
	}
	return state, nil
}

func (c Controls) donate(r *http.Request) (any, error) {
	size := r.FormValue("size")
	if err := checkUnit("disk", size); err != nil {
		return nil, err
	}
	return nil, c.Donation.Start(r.Context(), size)
}

// setIdleGoal sets how much of a model the chatter downloads in the background, while the link is idle.
func (c Controls) setIdleGoal(r *http.Request) (any, error) {
	n, err := c.Chatter()
	if err != nil {
		return nil, err
	}
	return n.FetchWhenIdle(r.Context(), r.FormValue("model"), inventory.Goal(r.FormValue("goal")))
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
		return nil, fmt.Errorf("the setting %q cannot be changed from this page; use `kestrel config`", name)
	}
	value := r.FormValue("value")
	if err := checkUnit(name, value); err != nil {
		return nil, err
	}
	return map[string]string{"override": c.Overrides[name]}, c.Change(r.Context(), name, value)
}

// checkUnit refuses a size or a speed that is only a number. That would count bytes, which nobody who fills in the form means.
func checkUnit(name, value string) error {
	unit := map[string]string{"max-upload": "Mbit", "max-download": "Mbit", "monthly-cap": "GB", "cache": "GB", "disk": "GB"}[name]
	isNumber := strings.Trim(value, "0123456789., ") == ""
	if unit != "" && isNumber && strings.ContainsAny(value, "123456789") {
		return fmt.Errorf("%[1]s needs a unit, such as %[1]s%[2]s", value, unit)
	}
	return nil
}
