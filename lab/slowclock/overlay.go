//go:build linux

package slowclock

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// addedSource is the file that a slowable program's runtime gains.
//
//go:embed runtime.go.txt
var addedSource string

// edit replaces one piece of text in one file of the Go runtime.
type edit struct{ file, before, after string }

func runtimeEdits() []edit {
	return []edit{
		{"runtime1.go", "\tsysargs(c, v)\n", "\treadSlowFactor(); sysargs(c, v)\n"},
		{"time_nofake.go", "return nanotime1()", "return nanotime1() / slowFactor"},
		{"time.go", "return time_now()", "return slowNow(time_now())"},
		{"netpoll_epoll.go", "var waitms int32", "delay = slowSleep(delay); var waitms int32"},
		{"os_linux.go", "ts.setNsec(ns)", "ts.setNsec(slowSleep(ns))"},
		{"proc.go", "usleep(delay)", "usleep(delay * uint32(slowFactor))"},
	}
}

// Build builds the main package pkg, as named from the folder dir, into a slowable program at
// the absolute path out. It needs the Go toolchain, which it leaves unchanged.
func Build(ctx context.Context, dir, pkg, out string) error {
	goroot, err := runGo(ctx, dir, "env", "GOROOT")
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "kestrel-slowclock")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	overlay, err := writeOverlay(scratch, filepath.Join(goroot, "src", "runtime"))
	if err != nil {
		return err
	}
	_, err = runGo(ctx, dir, "build", "-overlay", overlay, "-o", out, pkg)
	return err
}

// writeOverlay writes the runtime's changed files to scratch, and returns the value for go build's -overlay.
func writeOverlay(scratch, runtimeDir string) (string, error) {
	sources := map[string]string{"slowclock.go": addedSource}
	for _, e := range runtimeEdits() {
		source, err := os.ReadFile(filepath.Join(runtimeDir, e.file))
		if err != nil {
			return "", err
		}
		if bytes.Count(source, []byte(e.before)) != 1 {
			return "", fmt.Errorf("this version of Go does not have %q exactly once in runtime/%s; update lab/slowclock", e.before, e.file)
		}
		sources[e.file] = strings.Replace(string(source), e.before, e.after, 1)
	}

	replacements := map[string]string{}
	for name, source := range sources {
		path := filepath.Join(scratch, name)
		if err := os.WriteFile(path, []byte(source), 0o644); err != nil {
			return "", err
		}
		replacements[filepath.Join(runtimeDir, name)] = path
	}
	text, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(scratch, "overlay.json")
	return path, os.WriteFile(path, text, 0o644)
}

// runGo runs the go command in dir, and returns what it printed.
func runGo(ctx context.Context, dir string, args ...string) (string, error) {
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
