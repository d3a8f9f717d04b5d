package chatter

import (
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
)

// loadedModel is a model whose engine is ready for chats.
type loadedModel struct {
	pager  *pager.Pager
	engine engine.Engine
	// chats counts the chats that are using the model. loadedModels.mu guards it.
	chats int
}

// loadedModels lets concurrent chats share an engine, and keeps the engine loaded between chats. An engine holds
// memory and pins slices, so the engines that no chat is using are closed whenever another model is loaded.
type loadedModels struct {
	mu     sync.Mutex
	byID   map[manifest.ModelID]*loadedModel
	closed bool
	chats  sync.WaitGroup
}

// acquire returns a model, and calls load first if it is not loaded. The model stays loaded at least until release is
// called.
func (l *loadedModels) acquire(m *manifest.Manifest, load func(*manifest.Manifest) (*loadedModel, error)) (model *loadedModel, release func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, nil, errors.New("this node is shutting down")
	}
	model = l.byID[m.ID()]
	if model == nil {
		if err := l.closeIdle(); err != nil {
			return nil, nil, err
		}
		model, err = load(m)
		if err != nil {
			return nil, nil, err
		}
		if l.byID == nil {
			l.byID = make(map[manifest.ModelID]*loadedModel)
		}
		l.byID[m.ID()] = model
	}
	model.chats++
	l.chats.Add(1)
	return model, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		model.chats--
		l.chats.Done()
	}, nil
}

func (l *loadedModels) has(id manifest.ModelID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byID[id] != nil
}

// whileUnloaded closes every engine and calls f, and lets no chat start until f has returned. It fails if a chat is in
// progress with any model, since models may share slices.
func (l *loadedModels) whileUnloaded(f func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.closeIdle(); err != nil {
		return err
	}
	if len(l.byID) > 0 {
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

// closeIdle closes the engines that no chat is using. The caller must hold l.mu.
func (l *loadedModels) closeIdle() (err error) {
	for id, model := range l.byID {
		if model.chats == 0 {
			delete(l.byID, id)
			err = errors.Join(err, model.engine.Close())
		}
	}
	if err != nil {
		return fmt.Errorf("unloading a model from its engine: %w", err)
	}
	return nil
}
