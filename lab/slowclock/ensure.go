//go:build linux

package slowclock

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
)

// Ensure returns nil if this process's clock has the given factor. If not, it replaces the process
// with one whose clock does, with the same arguments, and returns only if that fails.
//
// A program that is not slowable first builds a twin that is, from its own main package pkg.
func Ensure(ctx context.Context, factor int, pkg string, progress io.Writer) error {
	if factor < 1 || factor > MaxFactor {
		return fmt.Errorf("a clock can be slowed 1 to %d times, not %d", MaxFactor, factor)
	}
	if factor == Factor() {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if slowable := runtimeFactor > 0; !slowable {
		fmt.Fprintln(progress, "building a copy of this program whose clock can be slowed")
		program, err = buildTwin(ctx, program, pkg)
		if err != nil {
			return fmt.Errorf("this program's clock cannot be slowed, unlike that of one from `make build`, and building another failed: %w", err)
		}
	}
	if err := os.Setenv(FactorVar, strconv.Itoa(factor)); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

// buildTwin builds a slowable program from the same source as the given one, and returns its path in the user's cache.
func buildTwin(ctx context.Context, program, pkg string) (string, error) {
	if err := checkSourceUnchanged(ctx, program, pkg); err != nil {
		return "", err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	twin := filepath.Join(cache, "kestrel-slowclock", fmt.Sprintf("%.8x", sha256.Sum256([]byte(program))), filepath.Base(program))
	// Another run may be starting nodes from the twin, so it is replaced in one step.
	unfinished := fmt.Sprintf("%s.%d", twin, os.Getpid())
	if err := Build(ctx, sourceDir(), pkg, unfinished); err != nil {
		return "", err
	}
	return twin, os.Rename(unfinished, twin)
}

// checkSourceUnchanged keeps a run from measuring newer code than the program that was asked to run.
func checkSourceUnchanged(ctx context.Context, program, pkg string) error {
	const ownFiles = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	paths, err := runGo(ctx, sourceDir(), "list", "-deps", "-f", ownFiles, pkg)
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
