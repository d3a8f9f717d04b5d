// Package ollama serves the part of Ollama's API that chat programs use: chatting, and listing, pulling and deleting models.
package ollama

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// version is the version of Ollama whose API this package follows. Clients choose which features to use by it.
const version = "0.15.0"

const progressInterval = 500 * time.Millisecond

// Mount adds the paths under /api/ to mux.
func Mount(mux *http.ServeMux, backend api.Backend) {
	s := server{backend}
	for pattern, serve := range map[string]func(*api.Conn) error{
		"GET /api/version":   func(c *api.Conn) error { c.JSON(api.Object{"version": version}); return nil },
		"GET /api/tags":      s.list,
		"GET /api/ps":        s.running,
		"POST /api/show":     s.show,
		"POST /api/pull":     s.pull,
		"DELETE /api/delete": s.remove,
		"POST /api/chat":     s.chat,
		"POST /api/generate": s.generate,
		"POST /api/embed":    s.embed,
		"/api/":              unknown,
	} {
		mux.Handle(pattern, api.Dialect(Error).Handler(serve))
	}
}

// Error formats a failure as Ollama's clients expect it.
func Error(f *api.Failure) any { return api.Object{"error": f.Error()} }

func unknown(c *api.Conn) error {
	return api.Fail(http.StatusNotFound, "unknown_url",
		"Kestrel does not support %s %.100s; it can only list, pull, delete and run the swarm's models", c.Request.Method, c.Request.URL.Path)
}

type server struct{ backend api.Backend }

// target holds the fields that every Ollama request has.
type target struct {
	Model string `json:"model"`
	// Name is the field that older clients send instead of Model.
	Name   string                `json:"name"`
	Stream engine.Optional[bool] `json:"stream"`
}

// resolve returns the name of the model that a request means. It drops the suffix ":latest" that Ollama's clients add,
// unless a model really has that name.
func (s server) resolve(ctx context.Context, t target) string {
	name := cmp.Or(t.Model, t.Name)
	if bare, tagged := strings.CutSuffix(name, ":latest"); tagged {
		if _, err := api.Find(ctx, s.backend, name); err != nil {
			return bare
		}
	}
	return name
}

func (s server) list(c *api.Conn) error {
	models, err := api.Models(c.Context(), s.backend)
	if err != nil {
		return err
	}
	described := []api.Object{}
	for _, m := range models {
		described = append(described, describe(m))
	}
	c.JSON(api.Object{"models": described})
	return nil
}

func (s server) running(c *api.Conn) error {
	models, err := s.backend.List(c.Context())
	if err != nil {
		return err
	}
	described := []api.Object{}
	for _, m := range models {
		if !m.Loaded {
			continue
		}
		entry := describe(m)
		entry["size"] = m.Running.MemoryBytes
		entry["context_length"] = m.Running.ContextTokens
		// Clients show a date that is centuries away as "forever".
		entry["expires_at"] = cmp.Or(m.Running.UnloadsAt, time.Now().AddDate(290, 0, 0))
		described = append(described, entry)
	}
	c.JSON(api.Object{"models": described})
	return nil
}

func (s server) remove(c *api.Conn) error {
	var t target
	if err := c.Read(&t); err != nil {
		return err
	}
	chatter, err := s.backend.Chatter()
	if err != nil {
		return err
	}
	_, err = chatter.Remove(c.Context(), s.resolve(c.Context(), t))
	return err
}

// pull does what kestrel pull does: it downloads a model's dense weights and its popular experts.
func (s server) pull(c *api.Conn) error {
	var t target
	if err := c.Read(&t, "insecure"); err != nil {
		return err
	}
	chatter, err := s.backend.Chatter()
	if err != nil {
		return err
	}
	ctx := c.Context()
	name := s.resolve(ctx, t)
	before, err := chatter.Show(ctx, name)
	if err != nil {
		return err
	}
	streamed := t.Stream.Or(true)
	report := c.Padding()
	if streamed {
		c.Line(api.Object{"status": "pulling manifest"})
		report = progress(c, chatter, before)
	}
	done := make(chan error)
	go func() {
		_, err := chatter.Pull(ctx, name, false)
		done <- store.ExplainFull(err)
	}()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			report()
		case err := <-done:
			switch {
			case err != nil && streamed:
				c.Line(api.Object{"error": err.Error()})
			case err != nil:
				return err
			case streamed:
				report()
				c.Line(api.Object{"status": "success"})
			default:
				c.JSON(api.Object{"status": "success"})
			}
			return nil
		}
	}
}

// progress returns a function that sends the client a pull's progress. The count of completed bytes never goes down.
func progress(c *api.Conn, chatter api.Chatter, before inventory.Model) func() {
	var completed, total int64
	return func() {
		now, _ := chatter.Show(c.Context(), before.Name) // If Show or Progress fails, the pull fails too, and reports the error.
		awaited, _ := chatter.Progress(c.Context())
		completed = max(completed, now.LocalBytes-before.LocalBytes)
		total = max(total, completed, awaited.Bytes)
		if awaited.Bytes == 0 {
			total = completed
		}
		c.Line(api.Object{"status": "pulling " + before.Version, "digest": before.Manifest, "completed": completed, "total": total})
	}
}
