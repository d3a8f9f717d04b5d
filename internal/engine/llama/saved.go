package llama

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A Reserver keeps some bytes of the disk free for a file until release is called. It reports whether the disk has them to spare.
// The caller must call release either way.
type Reserver func(bytes int64) (release func(), ok bool)

// SaveContexts has the engine keep up to Config.SavedContextBytes of conversations in a folder, which other models may share,
// and resume them after a restart. They hold the users' words. Each is written only if reserve finds room for it.
// It must be called before the first chat.
func (e *Engine) SaveContexts(dir string, reserve Reserver) {
	e.load.SavedDir = dir
	e.load.SavedBytes = e.cfg.SavedContextBytes
	e.feeder.reserve = reserve
}

// RemoveSavedContexts deletes the conversations with one model from a folder that was given to SaveContexts.
func RemoveSavedContexts(dir string, m *manifest.Manifest) error {
	entries, err := durable.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ipc.SavedPrefix(m.Hash())) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}
