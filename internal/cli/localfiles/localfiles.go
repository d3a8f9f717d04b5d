// Package localfiles puts whole GGUF files behind the chat APIs, with no swarm.
package localfiles

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/reference"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Models implements api.Backend and api.Chatter.
type Models struct {
	mu  sync.Mutex
	all []*model
}

type model struct {
	inventory.Model
	files reference.Files
	cfg   llama.Config
	// engine is nil unless the model is loaded. users counts the requests that are using it.
	engine engine.Tokenizer
	users  int
	// expiry is the timer that will unload the model, or is nil.
	expiry *time.Timer
}

// Open reads the headers of some models, and loads none. Each is named after its file. Any projector in cfg is the first's.
func Open(paths []string, cfg llama.Config) (*Models, error) {
	s := new(Models)
	for _, path := range paths {
		m, err := open(path, cfg)
		if err != nil {
			s.Close()
			return nil, err
		}
		isTaken := s.has(m.Name)
		s.all = append(s.all, m)
		if isTaken {
			s.Close()
			return nil, fmt.Errorf("two of the files would be called %s; give one through a link with another name", m.Name)
		}
		cfg.ProjectorFile = ""
	}
	return s, nil
}

func open(path string, cfg llama.Config) (*model, error) {
	opened, err := reference.OpenFiles(path, cfg.ProjectorFile)
	if err != nil {
		return nil, err
	}
	files := opened.Model
	m := &model{files: opened, cfg: cfg}
	name := strings.TrimSuffix(filepath.Base(files[0].Name()), gguf.PartName("", 0, len(files)))
	m.Name = strings.TrimSuffix(strings.ToLower(name), ".gguf")
	m.Engine = manifest.EngineFor(files)
	m.Facts = llama.FactsOf(files)
	m.Facts.Sees = opened.Projector != nil
	for _, f := range files {
		m.Bytes += f.Size
	}
	for _, t := range files.Tensors() {
		if _, isExpert := gguf.ExpertLayer(t.Name); !isExpert && !t.IsLookupTable() {
			m.DenseBytes += t.Bytes()
		}
	}
	m.LocalBytes = m.Bytes
	m.Manifest = opened.Identity
	m.Version = inventory.VersionOf(m.Manifest)
	return m, nil
}

// List implements api.Backend.
func (s *Models) List(context.Context) (list []inventory.Model, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.all {
		m.Loaded = m.engine != nil
		list = append(list, volunteer.AsRunHere(m.Model, m.cfg, s.has))
	}
	return list, nil
}

func (s *Models) has(name string) bool {
	return slices.ContainsFunc(s.all, func(m *model) bool { return m.Name == name })
}

// Known implements presets.Source.
func (s *Models) Known() (refs []string) {
	for _, m := range s.all {
		refs = append(refs, m.Name+"@"+m.Version)
	}
	return refs
}

// Chatter implements api.Backend.
func (s *Models) Chatter() (api.Chatter, error) { return s, nil }

// ChatFailed implements api.Backend.
func (s *Models) ChatFailed(model string, err error) {
	s.all[0].cfg.Log.Warn("a chat failed", "model", model, "error", err)
}

// Show implements api.Chatter.
func (s *Models) Show(ctx context.Context, name string) (inventory.Model, error) {
	return api.Find(ctx, s, name)
}

// Pull implements api.Chatter. There is nothing to fetch.
func (s *Models) Pull(ctx context.Context, name string, _ bool) (inventory.Model, error) {
	return s.Show(ctx, name)
}

// Progress implements api.Chatter. Nothing is ever awaited.
func (s *Models) Progress(context.Context) (p chatter.Progress, _ error) { return p, nil }

// Remove implements api.Chatter.
func (s *Models) Remove(context.Context, string) (int64, error) {
	return 0, engine.Refuse("this model is a file of your own, which Kestrel does not delete")
}

// Chat implements api.Chatter.
func (s *Models) Chat(ctx context.Context, name string, req engine.Request, out chatter.Callbacks) (result engine.Result, err error) {
	err = s.use(ctx, name, req, func(ref string, e engine.Tokenizer) error {
		out.Version(chatter.Version{Ref: ref, Confirmed: true})
		result, err = e.Chat(ctx, req, out.Piece)
		return err
	})
	return result, err
}

// Tokenize implements api.Chatter.
func (s *Models) Tokenize(ctx context.Context, name string, req engine.Request) (tokens []int32, err error) {
	err = s.use(ctx, name, req, func(_ string, e engine.Tokenizer) error {
		tokens, err = e.Tokenize(ctx, req)
		return err
	})
	return tokens, err
}

// KeepAlive implements api.Chatter.
func (s *Models) KeepAlive(ctx context.Context, name string, keepAlive time.Duration) (loaded bool, err error) {
	m, err := s.find(ctx, name)
	if err != nil {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unloadAfter(m, engine.Given(keepAlive))
	return m.engine != nil, nil
}

func (s *Models) find(ctx context.Context, name string) (*model, error) {
	found, err := s.Show(ctx, name)
	if err != nil {
		return nil, err
	}
	return s.all[slices.IndexFunc(s.all, func(m *model) bool { return m.Name == found.Name })], nil
}

// use calls f with a model's NAME@VERSION and its engine.
func (s *Models) use(ctx context.Context, name string, req engine.Request, f func(ref string, e engine.Tokenizer) error) error {
	m, err := s.find(ctx, name)
	if err != nil {
		return err
	}
	e, err := s.load(m)
	if err == nil {
		defer s.release(m, cmp.Or(req.KeepAlive, m.cfg.KeepAlive))
	}
	// This comes after the engine has opened the files, so that it cannot have others than those that the version stands for.
	if changed := m.files.CheckUnchanged(); changed != nil {
		return fmt.Errorf("%w If not, start kestrel serve again", changed)
	}
	if err != nil {
		return err
	}
	return f(m.Name+"@"+m.Version, e)
}

// load returns a model's engine, which the caller must release. It first unloads the idle models that have the same purpose, so a
// model for chats and one for embeddings can stay loaded together.
func (s *Models) load(m *model) (_ engine.Tokenizer, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.engine == nil {
		for _, other := range s.all {
			if other.Facts.Purpose == m.Facts.Purpose {
				other.unloadIfIdle()
			}
		}
		cfg := m.cfg
		cfg.Settings = cfg.SettingsFor(m.Name, s.has)
		if m.engine, err = reference.Open(m.files.Model[0].Name(), cfg); err != nil {
			return nil, err
		}
	}
	m.users++
	return m.engine, nil
}

func (s *Models) release(m *model, keepAlive engine.Optional[time.Duration]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m.users--
	s.unloadAfter(m, keepAlive)
}

// unloadAfter replaces the time for which a model stays loaded if it is idle. The caller must hold s.mu.
func (s *Models) unloadAfter(m *model, keepAlive engine.Optional[time.Duration]) {
	if m.expiry != nil {
		m.expiry.Stop()
	}
	if keepAlive.Or(-1) >= 0 {
		m.expiry = time.AfterFunc(keepAlive.Value, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			m.unloadIfIdle()
		})
	}
}

func (m *model) unloadIfIdle() {
	if m.engine != nil && m.users == 0 {
		_ = m.engine.Close() // The files were only read.
		m.engine = nil
	}
}

// Close unloads the models that no request is using.
func (s *Models) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.all {
		s.unloadAfter(m, engine.Optional[time.Duration]{})
		m.unloadIfIdle()
		m.files.Close()
	}
}
