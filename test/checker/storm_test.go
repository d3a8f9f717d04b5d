//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
)

// A short storm. Its slack is wide, since the machine may be busy: `make check` holds the bounds tightly.
func TestShortStorm(t *testing.T) {
	netnstest.Require(t)
	bin := t.TempDir()
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	build := exec.Command("go", "build", fmt.Sprint("-race=", race), "-o", bin, ".", "./liar", "../../cmd/kestrel")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building: %v\n%s", err, out)
	}
	out, err := exec.Command(filepath.Join(bin, "checker"), "storm",
		"--kestrel", filepath.Join(bin, "kestrel"), "--liar", filepath.Join(bin, "liar"), "--out", t.ArtifactDir(),
		"--donors", "9", "--chatters", "4", "--turns", "50", "--faults", "25", "--rest", "4s", "--think", "400ms",
		"--patience", "3s", "--slack", "90s").CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatalf("%v; go test -artifacts keeps the record and the logs", err)
	}
}
