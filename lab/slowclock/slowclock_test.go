//go:build linux

package slowclock

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/twin"
)

// plainNap builds testdata/nap in the ordinary way.
func plainNap(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "nap")
	if _, err := twin.RunGo(t.Context(), ".", "build", "-o", program, "./testdata/nap"); err != nil {
		t.Fatal(err)
	}
	return program
}

// checkNap runs a nap. A busy machine only adds to the kernel's time, and so cannot fail the test.
func checkNap(t *testing.T, nap *exec.Cmd) {
	var complaints strings.Builder
	nap.Stderr = &complaints
	output, err := nap.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, &complaints)
	}
	var kernel, monotonic, wall time.Duration
	if _, err := fmt.Sscan(string(output), &kernel, &monotonic, &wall); err != nil {
		t.Fatal(err)
	}
	if monotonic < 100*time.Millisecond || monotonic > kernel/3+time.Microsecond {
		t.Errorf("a sleep of 100 ms took %v, and %v by the kernel's clock", monotonic, kernel)
	}
	if wall > kernel-monotonic {
		t.Errorf("the wall clock went on by %v while the kernel's went on by %v", wall, kernel)
	}
}

func TestASlowableProgramNeedsNoToolchain(t *testing.T) {
	program := filepath.Join(t.TempDir(), "nap")
	if err := Build(t.Context(), ".", "./testdata/nap", program); err != nil {
		t.Fatal(err)
	}
	nap := exec.Command(program)
	nap.Env = []string{"PATH=", FactorVar + "=2"}
	checkNap(t, nap)
}

func TestAPlainProgramBuildsItsTwin(t *testing.T) {
	goCache, err := twin.RunGo(t.Context(), ".", "env", "GOCACHE")
	if err != nil {
		t.Fatal(err)
	}
	nap := exec.Command(plainNap(t))
	nap.Dir = t.TempDir()
	nap.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir(), "GOCACHE="+goCache)
	checkNap(t, nap)
}

func TestNoTwinIsBuiltFromNewerSource(t *testing.T) {
	program := plainNap(t)
	longAgo := time.Unix(0, -1)
	if err := os.Chtimes(program, longAgo, longAgo); err != nil {
		t.Fatal(err)
	}
	output, err := exec.Command(program).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "has changed since this program was built") {
		t.Errorf("got %v: %s", err, output)
	}
}
