//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// This file chooses which of llama.cpp's files are loaded. Each is opened by its full path. The system looks for their other
// dependencies, in the current folder too, which is why the parent starts this process in llama.cpp's own.
// See journal/bugs/engine-loads-code-from-the-current-folder.md.

import (
	"debug/elf"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/ebitengine/purego"
)

// backendFile matches the name of a backend's library, and captures the backend's name. The CPU's comes in several variants.
var backendFile = regexp.MustCompile(`^(?:lib)?ggml-([a-z]+)(?:-.+)?\.(?:so|dll)$`)

var errDamagedLibrary = errors.New("is cut short or damaged; run `kestrel engine install` again")

// A symbolFinder returns the address of a function in a library that has been loaded.
type symbolFinder func(name string) (uintptr, error)

// loadMain loads llama.cpp's main library. It first loads those of ggml that lie beside it, so that no others of the same
// names on the system's search path take their place.
func loadMain(path string) (symbolFinder, error) {
	dir, name := filepath.Split(path)
	prefix, suffix, _ := strings.Cut(name, "llama")
	var finders []symbolFinder
	for _, part := range []string{prefix + "ggml-base" + filepath.Ext(name), prefix + "ggml" + suffix, name} {
		// Another build may keep ggml elsewhere, or within the main library.
		if _, err := os.Stat(dir + part); err != nil && part != name {
			continue
		}
		find, err := loadIntact(dir + part)
		if err != nil {
			return nil, err
		}
		finders = append(finders, find)
	}
	return func(name string) (address uintptr, err error) {
		for _, find := range slices.Backward(finders) {
			if address, err = find(name); err == nil {
				break
			}
		}
		return address, err
	}, nil
}

// loadBackends registers the best variant of each backend in a folder. It passes over the files that are damaged, and lists
// them in l.passedOver. ggml's own search would open every file, and crash on one that is cut short.
func (l *library) loadBackends(dir string, cpuOnly bool) {
	best := make(map[string]string)
	scores := make(map[string]int32)
	entries, _ := os.ReadDir(dir) // The caller reports that there is no backend.
	for _, entry := range entries {
		match := backendFile.FindStringSubmatch(entry.Name())
		if match == nil || match[1] == "base" {
			continue
		}
		name := match[1]
		if cpuOnly && !slices.Contains([]string{"cpu", "blas", "zendnn"}, name) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		// Any other error means that this machine lacks the backend's driver.
		score, err := scoreBackend(path)
		if errors.Is(err, errDamagedLibrary) {
			l.passedOver = append(l.passedOver, err.Error())
		}
		if score > scores[name] {
			scores[name] = score
			best[name] = path
		}
	}
	for _, name := range slices.Sorted(maps.Keys(best)) {
		l.loadBackend(best[name])
	}
}

// scoreBackend loads a backend's library, and asks it how well it suits this machine. Zero means that it cannot run here.
func scoreBackend(path string) (int32, error) {
	find, err := loadIntact(path)
	if err != nil {
		return 0, err
	}
	score := func() int32 { return 1 }
	if address, err := find("ggml_backend_score"); err == nil {
		purego.RegisterFunc(&score, address)
	}
	return score(), nil
}

// loadIntact loads a library, unless its file is shorter than its headers say. Only Linux's loader would map such a file.
func loadIntact(path string) (symbolFinder, error) {
	if runtime.GOOS == "linux" && isCutShort(path) {
		return nil, fmt.Errorf("llama.cpp's library %s %w", path, errDamagedLibrary)
	}
	return loadLibrary(path)
}

func isCutShort(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false // The loader says why the file cannot be opened.
	}
	defer f.Close()
	headers, err := elf.NewFile(f)
	return err != nil || slices.ContainsFunc(headers.Progs, func(segment *elf.Prog) bool {
		_, err := segment.ReadAt(make([]byte, 1), int64(segment.Filesz)-1)
		return segment.Filesz > 0 && err != nil
	})
}
