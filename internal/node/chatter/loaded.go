package chatter

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
)

// loadedModel is a model whose engine is ready for chats.
type loadedModel struct {
	pager    *pager.Pager
	engine   engine.Tokenizer
	manifest *manifest.Manifest

	// loadedModels.mu guards the fields below.

	// chats counts the chats that are using the model.
	chats int
	// keepAlive is how long the model stays after its last chat. A negative time means no limit.
	keepAlive time.Duration
	// expiry unloads the model at unloadsAt. Both are zero unless the model is idle, and has a limit.
	expiry    *time.Timer
	unloadsAt time.Time
}

// loadedModels lets concurrent chats share an engine, and keeps the engine loaded between chats, until its time is up or
// another model needs its memory.
type loadedModels struct {
	// ramBytes is the machine's RAM, and keepAlive is what each model's starts as.
	ramBytes  int64
	keepAlive time.Duration
	log       *slog.Logger

	mu sync.Mutex
	// all lists the models, the one that was asked for longest ago first.
	all    []*loadedModel
	closed bool
	chats  sync.WaitGroup
	// unloading is locked for reading while engines that have left the list are being closed, which can take seconds.
	unloading sync.RWMutex
}

// acquire returns a model, and calls load first if it is not loaded. The model stays loaded at least until release is
// called.
func (l *loadedModels) acquire(m *manifest.Manifest, load func(*manifest.Manifest) (*loadedModel, error)) (model *loadedModel, release func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, nil, errors.New("this node is shutting down")
	}
	model = l.find(m)
	if model == nil {
		model, err = load(m)
		if err != nil {
			return nil, nil, err
		}
		model.manifest = m
		model.keepAlive = l.keepAlive
	}
	l.remove(model)
	if err := l.makeRoom(m); err != nil {
		return nil, nil, errors.Join(err, model.engine.Close())
	}
	l.all = append(l.all, model)
	model.chats++
	l.chats.Add(1)
	return model, func() {
		defer l.chats.Done()
		l.update(func() *loadedModel {
			model.chats--
			return model
		})
	}, nil
}

// makeRoom unloads idle models, the least recently used first, until the others fit in memory together with m. The caller
// must hold l.mu.
func (l *loadedModels) makeRoom(m *manifest.Manifest) (err error) {
	sizes := []int64{m.Bytes()}
	for _, model := range l.all {
		if model.chats > 0 {
			sizes = append(sizes, model.manifest.Bytes())
		}
	}
	for _, model := range slices.Backward(slices.Clone(l.all)) {
		if model.chats > 0 {
			continue
		}
		// A synthetic model is not kept, since it takes no time to load.
		e, isReal := model.engine.(*llama.Engine)
		if withIt := append(slices.Clip(sizes), model.manifest.Bytes()); isReal && fitTogether(withIt, l.ramBytes) {
			sizes = withIt
			e.YieldDisk()
		} else {
			l.remove(model)
			err = errors.Join(err, model.close())
		}
	}
	return err
}

// unloadFromGPU unloads the idle model on the GPU that was used longest ago, and reports whether there was one.
func (l *loadedModels) unloadFromGPU() (found bool) {
	l.update(func() *loadedModel {
		for _, model := range l.all {
			if e, isReal := model.engine.(*llama.Engine); isReal && model.chats == 0 && e.OnGPU() {
				found = true
				model.keepAlive = 0
				return model
			}
		}
		return nil
	})
	return found
}

// engineBytes is about how much memory an engine takes besides its weights, in a short conversation.
const engineBytes = 100 << 20

// fitTogether reports whether models of some sizes may all be loaded. Either they leave a quarter of the RAM for contexts and
// other programs, or the others take so little that the largest, which reads experts from the disk anyway, hardly notices.
func fitTogether(modelBytes []int64, ramBytes int64) bool {
	var total int64
	for _, bytes := range modelBytes {
		total += bytes + engineBytes
	}
	return total <= ramBytes*3/4 || total-slices.Max(modelBytes)-engineBytes <= ramBytes/10
}

// find returns nil if the model is not loaded. The caller must hold l.mu.
func (l *loadedModels) find(m *manifest.Manifest) *loadedModel {
	if i := slices.IndexFunc(l.all, func(model *loadedModel) bool { return model.manifest.ID() == m.ID() }); i >= 0 {
		return l.all[i]
	}
	return nil
}

// remove takes a model off the list. The caller must hold l.mu.
func (l *loadedModels) remove(model *loadedModel) {
	model.cancelExpiry()
	l.all = slices.DeleteFunc(l.all, func(other *loadedModel) bool { return other == model })
}

func (m *loadedModel) cancelExpiry() {
	if m.expiry != nil {
		m.expiry.Stop()
	}
	m.expiry = nil
	m.unloadsAt = time.Time{}
}

func (m *loadedModel) close() error {
	if err := m.engine.Close(); err != nil {
		return fmt.Errorf("unloading a model from its engine: %w", err)
	}
	return nil
}

// setKeepAlive changes how long a model stays, counting from now or from the end of its chats. It reports whether the model was loaded.
func (l *loadedModels) setKeepAlive(m *manifest.Manifest, keepAlive time.Duration) (loaded bool) {
	l.update(func() *loadedModel {
		model := l.find(m)
		if loaded = model != nil; loaded {
			model.keepAlive = keepAlive
		}
		return model
	})
	return loaded
}

// update calls change with l.mu held. If that returns a model that is idle, update starts its time again, or unloads it
// if it has none.
func (l *loadedModels) update(change func() *loadedModel) {
	l.mu.Lock()
	model := change()
	expired := model != nil && model.chats == 0 && l.restartExpiry(model)
	if !expired {
		l.mu.Unlock()
		return
	}
	l.remove(model)
	l.unloading.RLock()
	defer l.unloading.RUnlock()
	l.mu.Unlock()
	if err := model.close(); err != nil {
		l.log.Warn("cannot unload an idle model", "model", model.manifest.Name(), "error", err)
	}
}

// restartExpiry reports whether the model must be unloaded at once. The caller must hold l.mu.
func (l *loadedModels) restartExpiry(model *loadedModel) (expired bool) {
	model.cancelExpiry()
	if model.keepAlive <= 0 {
		return model.keepAlive == 0
	}
	unloadsAt := time.Now().Add(model.keepAlive)
	model.unloadsAt = unloadsAt
	model.expiry = time.AfterFunc(model.keepAlive, func() {
		l.update(func() *loadedModel {
			if !model.unloadsAt.Equal(unloadsAt) {
				return nil // The model was used again while this waited for the lock.
			}
			model.keepAlive = 0
			return model
		})
	})
	return false
}

// describe returns the state of a model, and whether it is loaded.
func (l *loadedModels) describe(m *manifest.Manifest) (r inventory.Running, loaded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	model := l.find(m)
	if model == nil {
		return r, false
	}
	var f llama.Footprint
	if e, ok := model.engine.(*llama.Engine); ok {
		f = e.Footprint()
	}
	return inventory.Running{Chats: model.chats, UnloadsAt: model.unloadsAt, Device: f.Device, ContextTokens: f.ContextTokens, MemoryBytes: f.MemoryBytes}, true
}

// whileUnloaded closes every engine and calls f, and lets no chat start until f has returned. It fails if a chat is in
// progress with any model, since models may share slices.
func (l *loadedModels) whileUnloaded(f func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.closeIdle(); err != nil {
		return err
	}
	if len(l.all) > 0 {
		return errors.New("a chat is in progress; try again when it has ended")
	}
	f()
	return nil
}

// close waits for the chats to return, and closes all the engines. The caller must have cancelled the chats.
func (l *loadedModels) close() error {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.chats.Wait()

	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closeIdle()
}

// closeIdle closes the engines that no chat is using, and waits for those that are closing already. The caller must hold l.mu.
func (l *loadedModels) closeIdle() error {
	// They close together, since each may take half of the time that a service has to stop.
	var closing errgroup.Group
	for _, model := range slices.Clone(l.all) {
		if model.chats == 0 {
			l.remove(model)
			closing.Go(model.close)
		}
	}
	l.unloading.Lock()
	defer l.unloading.Unlock()
	return closing.Wait()
}
