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
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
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
	dir, err := OnDrive(dir, filepath.EvalSymlinks)
	return filepath.Join(dir, name), err
}

// syncPatience is how long the sync of one file may take. Gigabytes of a fresh copy may still be on their way to a slow drive.
const syncPatience = 10 * time.Minute

// Sync writes the model's local files, and their names, to the disk. A file that has just been
// copied or downloaded would otherwise be lost in a power cut, although something now depends on it.
// Later reads come from the disk where the system allows, since bytes that it has failed to write may still be in memory.
func (m Model) Sync() error {
	for _, f := range m {
		for _, path := range []string{f.Name(), filepath.Dir(f.Name())} {
			_, err := ctxtime.Within(new(ctxtime.Guard), syncPatience, func() (any, error) {
				opened, err := durable.Open(path)
				if err != nil {
					return nil, err
				}
				err = opened.Sync()
				durable.DropCached(opened)
				return nil, errors.Join(err, opened.Close())
			})
			// Any other error means that the system does not sync what was opened only for reading.
			if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, ctxtime.ErrStalled) {
				return fmt.Errorf("%s could not be written to its disk: %w", path, err)
			}
		}
	}
	return nil
}
