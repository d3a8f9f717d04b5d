//go:build unix

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"
)

// hang is how long anything may take before it counts as never. It is no bar on speed: machines may be loaded.
const hang = 4 * time.Minute

// kestrel is the path of the program under test.
var kestrel string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "kestrel-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	kestrel = filepath.Join(dir, "kestrel")
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	if out, err := exec.Command("go", "build", fmt.Sprint("-race=", race), "-o", kestrel, "../cmd/kestrel").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("building kestrel: %v\n%s", err, out))
	}
	m.Run()
}

// eventually waits for a condition.
func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hang); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
