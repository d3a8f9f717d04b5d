package chatter

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// abandonedSaveAge is how long a conversation's temporary file must have gone unwritten to be taken for abandoned.
const abandonedSaveAge = 10 * time.Minute

// contextsDir returns the folder of the conversations that engines have saved.
func (c *Chatter) contextsDir() string { return filepath.Join(c.cfg.DataDir, "contexts") }

func (c *Chatter) savesContexts() bool { return c.cfg.Llama.SavedContextBytes > 0 && !c.cfg.Private }

// newLlama returns the engine for a real model. It saves conversations only if the owner wants that.
func (c *Chatter) newLlama(m *manifest.Manifest, p *pager.Pager) *llama.Engine {
	cfg := c.cfg.Llama
	cfg.Settings = cfg.SettingsFor(m.Name(), c.resolver.isListed)
	e := llama.New(cfg, m, p)
	e.ShareGPU(c.models.unloadFromGPU)
	if s := c.sightOf(m, p); s.ref != "" {
		e.UseProjector(s.send)
	}
	if c.savesContexts() {
		e.SaveContexts(c.contextsDir(), c.reserveForContext)
	}
	return e
}

// reserveForContext implements llama.Reserver. It sets the bytes aside before it measures the disk, so that two chats, or a chat
// and a download, cannot count on the same room.
func (c *Chatter) reserveForContext(bytes int64) (release func(), ok bool) {
	room := &c.cfg.Store.Room
	room.SetAside(bytes)
	if spareBytes, err := c.bytesBeyondHeadroom(); err != nil || spareBytes < room.SetAsideBytes() {
		room.SetAside(-bytes)
		return func() {}, false
	}
	return func() { room.SetAside(-bytes) }, true
}

// bytesBeyondHeadroom returns how much more than the headroom is free on the disk of the saved conversations. It may be negative.
func (c *Chatter) bytesBeyondHeadroom() (int64, error) {
	freeBytes, err := store.FreeBytes(c.cfg.DataDir)
	return freeBytes - c.cfg.Store.Room.HeadroomBytes(), err
}

// deleteUnwantedContexts is called when a chat loads a model of any kind. It deletes all the saved conversations unless the owner
// still wants them. Other commands leave them, since those are not given the setting.
func (c *Chatter) deleteUnwantedContexts() {
	if c.savesContexts() {
		c.trimContexts()
	} else if _, err := durable.AwaitDescriptors(func() (any, error) { return nil, os.RemoveAll(c.contextsDir()) }); err != nil {
		c.cfg.Log.Warn("cannot delete the conversations that were saved with --saved-contexts", "error", err)
	}
}

// trimContexts deletes the conversations that were used longest ago, until the rest fit their size and leave the headroom free.
// It also deletes what a save that was killed has left.
func (c *Chatter) trimContexts() {
	if !c.savesContexts() {
		return
	}
	var files []fs.FileInfo
	var totalBytes int64
	entries, _ := os.ReadDir(c.contextsDir()) // A folder that cannot be read cannot be trimmed.
	remove := func(file fs.FileInfo) {
		if err := os.Remove(filepath.Join(c.contextsDir(), file.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			c.cfg.Log.Warn("cannot delete a conversation that was saved with --saved-contexts", "error", err)
		}
	}
	for _, entry := range entries {
		switch file, err := entry.Info(); {
		case err != nil:
		case !strings.HasSuffix(file.Name(), durable.TempSuffix):
			files = append(files, file)
			totalBytes += file.Size()
		case time.Since(file.ModTime()).Abs() > abandonedSaveAge:
			remove(file)
		}
	}
	excessBytes := totalBytes - c.cfg.Llama.SavedContextBytes
	if spareBytes, err := c.bytesBeyondHeadroom(); err == nil {
		excessBytes = max(excessBytes, -spareBytes)
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for ; excessBytes > 0 && len(files) > 0; files = files[1:] {
		remove(files[0])
		excessBytes -= files[0].Size()
	}
}
