package publish

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// removeLeftovers deletes what killed commands have left: temporary files, and signing keys that c has replaced. Any other
// key stays, since the swarm may have appointed it. Errors are ignored, because the next change tries again. The caller
// must hold the folder's lock.
func (f *Folder) removeLeftovers(c catalog.Catalog) {
	hasOtherKey := false
	for _, dir := range []string{f.dir, f.path(invitesDir), f.path(ModelsDir)} {
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			path := filepath.Join(dir, file.Name())
			// Hashing is the only writing that is done without the lock.
			if isHashes, _ := filepath.Match(slicingPattern, file.Name()); !isHashes && strings.HasSuffix(path, durable.TempSuffix) {
				_ = os.Remove(path)
			}
			hasOtherKey = hasOtherKey || (strings.HasPrefix(file.Name(), signerPrefix) && path != f.signerPath(c.Key))
		}
	}
	if !hasOtherKey {
		return
	}
	for old := range f.History.epochs(c) {
		if old.Key != c.Key {
			_ = removeIfThere(f.signerPath(old.Key))
		}
	}
}

// removeOld deletes the files in dir that match a pattern, and have not changed for some time. It ignores errors, because a file that
// stays only wastes space.
func removeOld(dir, pattern string, age time.Duration) {
	names, _ := fs.Glob(os.DirFS(dir), pattern)
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil && time.Since(info.ModTime()) > age {
			_ = os.Remove(filepath.Join(dir, name))
		}
	}
}
