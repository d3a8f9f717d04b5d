package chatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// destinations decides which files an export or a move may write. It is safe for concurrent use.
type destinations struct {
	cfg *Config

	mu sync.Mutex
	// reserved lists the names that are being written.
	reserved []fileName
}

// A fileName is a name in a folder, whichever path leads to that. The file need not exist.
type fileName struct {
	folder durable.FileID
	name   string
}

// reserve keeps other exports and moves from some paths, until release is called.
func (d *destinations) reserve(paths []string) (release func(), _ error) {
	var names []fileName
	for _, path := range paths {
		names = append(names, fileName{durable.IDOf(filepath.Dir(path)), filepath.Base(path)})
	}
	isOurs := func(name fileName) bool { return slices.Contains(names, name) }
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.ContainsFunc(d.reserved, isOurs) {
		return nil, fmt.Errorf("another export to %s is in progress", paths[0])
	}
	d.reserved = append(d.reserved, names...)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.reserved = slices.DeleteFunc(d.reserved, isOurs)
	}, nil
}

// check returns an error if one of an export's names is taken by something that must not be overwritten. It
// also reports whether the model itself has been imported from one of them.
func (d *destinations) check(m *manifest.Manifest, named string, paths []string) (overImport bool, _ error) {
	if err := checkPlainFiles(append([]string{named}, paths...)); err != nil {
		return false, err
	}
	if _, err := os.Stat(named); err == nil && !slices.Contains(paths, named) {
		return false, fmt.Errorf("%s is published in parts, which get numbered names, so the file %s would stay as it is and be mistaken for them; "+
			"delete that file, or export to another name", m.Name(), named)
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			continue // A service may be unable to see the folder, and then uses no file in it.
		}
		held, imported := d.cfg.Store.Imports.ImportedFrom(path)
		if slices.ContainsFunc(held, func(h manifest.Hash) bool { return !m.Contains(h) }) {
			return false, fmt.Errorf("%s has been imported, and may have this machine's only copy of another model's or version's weights; "+
				"export to another name, or first remove that model with `kestrel rm`", path)
		}
		published := d.cfg.PublishedFrom(path)
		ofAnotherFolder := !imported && published == nil && store.IsServed(path)
		if ofAnotherFolder || slices.ContainsFunc(published, func(version manifest.Hash) bool { return version != m.Hash() }) {
			return false, fmt.Errorf("%s has been published, and may be the swarm's only copy of another model or version; "+
				"export to another name, or first delete that file", path)
		}
		overImport = overImport || imported
	}
	return overImport, nil
}

// checkContents returns an error if an export would replace a file that may be a model, and is not known to be this version. It may
// read all of the file.
func (d *destinations) checkContents(ctx context.Context, m *manifest.Manifest, paths []string) error {
	for part, path := range paths {
		isPlainImport := d.cfg.Store.Imports.IsImportOf(path, m) && !addsToHeader(d.cfg.Store, m, path)
		isReplaceable := !mayBeModel(path) || isPlainImport || isPartOf(ctx, m, paths, part)
		if !isReplaceable {
			return cmp.Or(context.Cause(ctx), errOtherModel(path))
		}
	}
	return nil
}

// ExportPath returns the path of the file that a user means an export to write. That is the target of a symbolic link, which need not exist.
func ExportPath(path string) (string, error) {
	const maxLinks = 40
	for range maxLinks {
		if err := CheckNamesFile(path); err != nil {
			return "", err
		}
		target, err := gguf.OnDrive(path, os.Readlink)
		if errors.Is(err, ctxtime.ErrStalled) {
			return "", err
		} else if err != nil {
			return path, nil //nolint:nilerr // It is no link. The export reports any other fault.
		}
		if dir, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = dir + target // Joining them would remove ".." by text alone.
		}
		path = target
	}
	return "", fmt.Errorf("the symbolic link %s leads in a circle", path)
}

// CheckNamesFile returns an error if a path can only be a folder's.
func CheckNamesFile(path string) error {
	if _, name := filepath.Split(path); name == "" || name == "." || name == ".." {
		return fmt.Errorf("%s is not a plain file; give the name of the file to write, such as model.gguf", path)
	}
	return nil
}

func checkPlainFiles(paths []string) error {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a plain file; give the name of the file to write, such as model.gguf", path)
		}
	}
	return nil
}
