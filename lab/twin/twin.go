//go:build linux

// Package twin builds a copy of a program on a changed Go runtime, so that the lab can replace a node's clock
// without the product's source knowing of it. It uses go build's -overlay, and leaves the toolchain unchanged.
package twin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Recipe says how a twin's standard library differs from Go's. Its paths are relative to GOROOT/src.
type Recipe struct {
	// Name is that of the lab's package that keeps the recipe.
	Name string
	// Added maps the path of each new file to its source.
	Added map[string]string
	Edits []Edit
}

// An Edit replaces a piece of text that occurs once in a file.
type Edit struct{ Path, Before, After string }

// Build builds the main package pkg, as named from the folder dir, into a program at the absolute path out.
func (r Recipe) Build(ctx context.Context, dir, pkg, out string) error {
	goroot, err := RunGo(ctx, dir, "env", "GOROOT")
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "kestrel-twin")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	overlay, err := r.writeOverlay(scratch, filepath.Join(goroot, "src"))
	if err != nil {
		return err
	}
	_, err = RunGo(ctx, dir, "build", "-buildvcs=false", "-overlay", overlay, "-o", out, pkg)
	return err
}

// writeOverlay writes the changed files to scratch, and returns the value for go build's -overlay.
func (r Recipe) writeOverlay(scratch, library string) (string, error) {
	sources := maps.Clone(r.Added)
	for _, e := range r.Edits {
		source, edited := sources[e.Path]
		if !edited {
			original, err := os.ReadFile(filepath.Join(library, e.Path))
			if err != nil {
				return "", err
			}
			source = string(original)
		}
		if strings.Count(source, e.Before) != 1 {
			return "", fmt.Errorf("this version of Go does not have %q exactly once in %s; update lab/%s", e.Before, e.Path, r.Name)
		}
		sources[e.Path] = strings.Replace(source, e.Before, e.After, 1)
	}

	replacements := map[string]string{}
	for name, source := range sources {
		path := filepath.Join(scratch, strings.ReplaceAll(name, "/", "-"))
		if err := os.WriteFile(path, []byte(source), 0o644); err != nil {
			return "", err
		}
		replacements[filepath.Join(library, name)] = path
	}
	text, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(scratch, "overlay.json")
	return path, os.WriteFile(path, text, 0o644)
}

// RunGo runs the go command in dir, and returns what it printed.
func RunGo(ctx context.Context, dir string, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = dir
	cmd.Env = append(cmd.Environ(), "CGO_ENABLED=0")
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaints)
	}
	return strings.TrimSpace(string(output)), nil
}
