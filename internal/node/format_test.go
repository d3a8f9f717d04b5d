package node

import (
	"os"
	"path/filepath"
	"testing"
)

// Builds that know only format 2 evict kept models, and write over a key's pointer. They refuse a folder with a higher mark.
func TestWhateverWritesInAFolderShutsOutBuildsOfFormatTwo(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(dir string) error{
		"a check before a start": CheckFolder,
		"a trim of the cache":    func(dir string) error { return TrimCache(dir, t.TempDir(), 1<<20) },
		"a new key": func(dir string) error {
			_, err := Identity(dir)
			return err
		},
	} {
		dir := t.TempDir()
		if err := use(dir); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if _, err := os.Stat(filepath.Join(dir, "format-3")); err != nil {
			t.Errorf("after %s: %v", name, err)
		}
	}
}
