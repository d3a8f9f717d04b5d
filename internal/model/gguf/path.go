package gguf

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// AbsPath returns the absolute path of the file that the system opens for path. Unlike filepath.Abs,
// it does not remove ".." by text alone, which names another file if a folder is a symbolic link. The
// last name is kept as it is, because a split model's parts are found by their names.
func AbsPath(path string) (string, error) {
	if runtime.GOOS == "windows" || !slices.Contains(strings.Split(path, "/"), "..") {
		return filepath.Abs(path)
	}
	if !filepath.IsAbs(path) {
		working, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = working + "/" + path
	}
	dir, name := filepath.Split(path)
	dir, err := filepath.EvalSymlinks(dir)
	return filepath.Join(dir, name), err
}

// Sync writes the model's local files, and their names, to the disk. A file that has just been
// copied or downloaded would otherwise be lost in a power cut, although something now depends on it.
// Later reads come from the disk where the system allows, since bytes that it has failed to write may still be in memory.
func (m Model) Sync() error {
	for _, f := range m {
		for _, path := range []string{f.Name(), filepath.Dir(f.Name())} {
			opened, err := os.Open(path)
			if err != nil {
				continue
			}
			err = opened.Sync()
			durable.DropCached(opened)
			err = errors.Join(err, opened.Close())
			// Any other error means that the system does not sync what was opened only for reading.
			if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
				return fmt.Errorf("%s could not be written to its disk: %w", path, err)
			}
		}
	}
	return nil
}
