package chatter

import (
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
)

// contextsDir returns the folder of the conversations that engines have saved.
func (c *Chatter) contextsDir() string { return filepath.Join(c.cfg.DataDir, "contexts") }

// newLlama returns the engine for a real model. It saves conversations only if the owner wants that, and otherwise those
// that were saved earlier are deleted.
func (c *Chatter) newLlama(m *manifest.Manifest, p *pager.Pager) *llama.Engine {
	e := llama.New(c.cfg.Llama, m, p)
	if c.cfg.Llama.SavedContextBytes > 0 && !c.cfg.Private {
		e.SaveContexts(c.contextsDir(), func() int64 {
			here, _ := MeasureDestination(c.contextsDir(), c.cfg.DataDir) // A disk that cannot be measured has no room.
			return here.FreeBytes - c.cfg.Store.Room.SetAsideBytes() - c.cfg.Store.Room.HeadroomBytes()
		})
	} else if err := os.RemoveAll(c.contextsDir()); err != nil {
		c.cfg.Log.Warn("cannot delete the conversations that were saved with --saved-contexts", "error", err)
	}
	return e
}
