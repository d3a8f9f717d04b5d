//go:build linux

package twin

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"
)

// keptFor is how long a twin that nobody has used stays in the cache.
const keptFor = 24 * time.Hour

// OfThisProgram returns the path of a twin of the running program, whose main package is pkg. It builds one from the
// checkout unless the user's cache has it. So a program that has run once keeps working when its checkout changes.
func (r Recipe) OfThisProgram(ctx context.Context, pkg string, progress io.Writer) (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	content, err := os.ReadFile(program)
	if err != nil {
		return "", err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	cache = filepath.Join(cache, "kestrel-lab")
	twin := filepath.Join(cache, fmt.Sprintf("%s-%.8x", filepath.Base(r.Name), sha256.Sum256(content)))
	if isCached := os.Chtimes(twin, time.Now(), time.Now()) == nil; isCached {
		return twin, nil
	}
	if err := checkSourceUnchanged(ctx, program, pkg); err != nil {
		return "", err
	}
	fmt.Fprintln(progress, "building a copy of this program with another clock")
	prune(cache)
	// Another run may be starting nodes from the twin, so it is put in place in one step.
	unfinished := fmt.Sprintf("%s.%d", twin, os.Getpid())
	if err := r.Build(ctx, sourceDir(), pkg, unfinished); err != nil {
		return "", err
	}
	return twin, os.Rename(unfinished, twin)
}

func prune(cache string) {
	entries, _ := os.ReadDir(cache) // A cache that cannot be read has nothing to remove.
	for _, e := range entries {
		if info, err := e.Info(); err == nil && time.Since(info.ModTime()) > keptFor {
			_ = os.Remove(filepath.Join(cache, e.Name())) // If this fails, a later run tries again.
		}
	}
}

// checkSourceUnchanged keeps a run from measuring newer code than the program that was asked to run.
func checkSourceUnchanged(ctx context.Context, program, pkg string) error {
	const ownFiles = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	paths, err := RunGo(ctx, sourceDir(), "list", "-deps", "-f", ownFiles, pkg)
	if err != nil {
		return err
	}
	built, err := os.Stat(program)
	if err != nil {
		return err
	}
	for path := range strings.SplitSeq(paths, "\n") {
		source, err := os.Stat(path)
		if err != nil {
			return err
		}
		if source.ModTime().After(built.ModTime()) {
			return fmt.Errorf("%s has changed since this program was built; build the program again", path)
		}
	}
	return nil
}

// sourceDir is a folder of the checkout from which this program was built. If that has
// gone, or the compiler did not record it, the working directory is the best guess.
func sourceDir() string {
	_, file, _, _ := runtime.Caller(0)
	if _, err := os.Stat(file); err != nil {
		return "."
	}
	return filepath.Dir(file)
}
