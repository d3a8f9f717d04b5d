//go:build linux && amd64

package packaging

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A wine runs the Windows release.
type wine struct {
	t       *testing.T
	env     []string
	release string
}

func newWine(t *testing.T) *wine {
	dir := t.TempDir()
	w := &wine{t: t, release: filepath.Join(dir, "kestrel-windows-amd64")}
	w.env = append(os.Environ(), "WINEPREFIX="+filepath.Join(dir, "wine"), "WINEDEBUG=-all", "WINEDLLOVERRIDES=mscoree,mshtml=",
		"CGO_ENABLED=0", "GOFLAGS=-overlay="+overlayForWine(t))
	t.Cleanup(func() {
		for _, flag := range []string{"--kill", "--wait"} { // those of this prefix only
			stop := exec.Command("wineserver", flag)
			stop.Env = w.env
			stop.Run()
		}
	})
	w.run("./archive.sh", "windows/amd64", dir)
	w.runWindows("wineboot", "--init")
	w.run("x86_64-w64-mingw32-gcc", "-shared", "-o", filepath.Join(dir, "wine/drive_c/windows/system32/bcryptprimitives.dll"), "testdata/bcryptprimitives.c")
	return w
}

// overlayForWine returns changes to Go's own library that avoid two calls that wine 8 lacks.
func overlayForWine(t *testing.T) string {
	src, dir := filepath.Join(strings.TrimSpace(run(t, exec.Command("go", "env", "GOROOT"))), "src"), t.TempDir()
	replace := make(map[string]string)
	for file, edit := range map[string][2]string{
		"net/fd_windows.go":                      {"windows.SIO_UDP_NETRESET", "syscall.SIO_UDP_CONNRESET"},
		"internal/syscall/windows/at_windows.go": {"var TestDeleteatFallback bool", "var TestDeleteatFallback = true"},
	} {
		original, patched := filepath.Join(src, file), filepath.Join(dir, filepath.Base(file))
		source, err := os.ReadFile(original)
		if err != nil {
			t.Fatal(err)
		}
		os.WriteFile(patched, bytes.ReplaceAll(source, []byte(edit[0]), []byte(edit[1])), 0o644)
		replace[original] = patched
	}
	overlay := filepath.Join(dir, "overlay.json")
	description, _ := json.Marshal(map[string]any{"Replace": replace})
	os.WriteFile(overlay, description, 0o644)
	return overlay
}

func (w *wine) run(program string, args ...string) string {
	w.t.Helper()
	cmd := exec.CommandContext(w.t.Context(), program, args...)
	cmd.Env = w.env
	return run(w.t, cmd)
}

// runWindows runs a Windows program, and all that it starts, with no randomisation of addresses. Linux otherwise puts each
// process's heap anywhere in a gigabyte that includes the fixed page at 0x7ffe0000. Debian's wine 8 does not reserve that page,
// so about one process in 8,000 dies as it starts, and its parent is told "Internal error".
func (w *wine) runWindows(args ...string) string {
	w.t.Helper()
	if err := exec.Command("setarch", "--addr-no-randomize", "true").Run(); err != nil {
		w.t.Logf("addresses stay random, because this machine forbids turning that off, as a container may: %v", err)
		return w.run("wine", args...)
	}
	return w.run("setarch", append([]string{"--addr-no-randomize", "wine"}, args...)...)
}

func TestTheWindowsReleaseUnderWine(t *testing.T) {
	t.Parallel()
	w := newWine(t)
	wantEnglishDemo(t, w.runWindows(filepath.Join(w.release, "kestrel.exe"), "demo"))

	// The engine's own tests find llama.cpp beside themselves, as the program does.
	for pkg, tests := range map[string]string{
		"llama":       "LogitsEqualTheWholeFilesOnTheCPU|LeastDiskAndMemory|EachSettingOfTheSampler|SchemasGrammar|HybridResumes|StaysDamaged|ALongWord",
		"llama/child": "Unreadable|OurMirrors",
	} {
		program := filepath.Join(w.release, "test.exe")
		w.run("env", "GOOS=windows", "go", "test", "-c", "-o", program, "../internal/engine/"+pkg)
		output := w.runWindows(program, "-test.v", "-test.timeout=10m", "-test.parallel=2", "-test.run="+tests)
		if got, want := strings.Count(output, "\n--- PASS"), strings.Count(tests, "|")+1; got != want {
			t.Errorf("%d of %d tests passed:\n%s", got, want, output)
		}
	}
}
