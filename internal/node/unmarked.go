package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// hideUnmarkedChats makes the chatter in dir private if a build of format 1 has left it a part of some model. That build had private
// chats, but did not record which slices they had fetched. The slices of a complete model show nothing. The caller must have locked dir,
// and must not have moved its library yet.
func hideUnmarkedChats(dir string) error {
	library := filepath.Join(dir, swarmdir.Library)
	if _, err := os.Stat(library); errors.Is(err, fs.ErrNotExist) || MayBePrivate(dir) {
		return nil
	}
	// Whatever cannot be read stays off the list of public slices, which is safe.
	files, _ := store.Survey(filepath.Join(dir, SlicesDir))
	models, _ := metadata.InUse(library)
	here := make(map[manifest.Hash]bool)
	for _, f := range files {
		here[f.Slice.Hash] = here[f.Slice.Hash] || f.Final
	}
	public := make(map[manifest.Hash]bool)
	for _, m := range models {
		complete := true
		for i := range m.Len() {
			complete = complete && here[m.Slice(i).Hash]
		}
		for i := range m.Len() {
			if hash := m.Slice(i).Hash; complete || i < m.Dense() {
				public[hash] = true
			}
		}
	}
	var list []byte
	hasSecrets := false
	for hash := range here {
		if public[hash] {
			list = fmt.Appendln(list, hash)
		} else {
			hasSecrets = true
		}
	}
	if !hasSecrets {
		return nil
	}
	path := filepath.Join(dir, PrivateFile)
	if durable.WriteFile(path, list, 0o600) == nil {
		return nil
	}
	if err := durable.WriteFile(path, nil, 0o600); err != nil { // An empty list fits on a full disk.
		return fmt.Errorf("cannot record in the data folder that this chatter is private: %w", err)
	}
	return nil
}
