package demo

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A demo that ends lists in each folder's markFile what it has left there, and the next one deletes no folder that has anything else.
// The mark of a demo that was killed is empty.

func namesIn(dir string) (names []string, _ error) {
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	})
	return names, err
}

// listLeftovers fills in a folder's mark, if that is empty.
func listLeftovers(dir string) {
	mark := filepath.Join(dir, markFile)
	if info, err := os.Stat(mark); err != nil || info.Size() > 0 {
		return
	}
	if names, err := namesIn(dir); err == nil {
		_ = os.WriteFile(mark, []byte(strings.Join(names, "\n")), 0o600) // Without the list, it is as if the demo had been killed.
	}
}

// checkOnlyLeftovers returns an error unless a demo has made a folder, and nothing has been added since.
func checkOnlyLeftovers(dir string) error {
	list, err := os.ReadFile(filepath.Join(dir, markFile))
	if err != nil {
		return fmt.Errorf("%s already exists, and the demo will not overwrite it; give --dir an empty folder", dir)
	}
	names, err := namesIn(dir)
	if err != nil || len(list) == 0 {
		return err
	}
	left := strings.Split(string(list), "\n")
	slices.Sort(left)
	for _, name := range names {
		if _, found := slices.BinarySearch(left, name); !found {
			return fmt.Errorf("%s has been added since the last demo, and a new one would delete it; move it away, or give --dir an empty folder", filepath.Join(dir, name))
		}
	}
	return nil
}
