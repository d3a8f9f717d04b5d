//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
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
	dir := t.ArtifactDir()
	out, err := exec.Command(filepath.Join(bin, "checker"), "storm",
		"--kestrel", filepath.Join(bin, "kestrel"), "--liar", filepath.Join(bin, "liar"), "--out", dir,
		"--donors", "9", "--chatters", "4", "--turns", "50", "--faults", "25", "--rest", "4s", "--think", "400ms",
		"--patience", "3s", "--slack", "90s", "--limit", "15m").CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Error(err)
		keepEvidence(t, dir, out)
	}
}

// keepEvidence prints the log of each node that the report blames, since a failure may not come again.
// It also copies the record and all the logs to a folder that outlives the test.
func keepEvidence(t *testing.T, dir string, report []byte) {
	logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	for _, path := range logs {
		node := strings.TrimSuffix(filepath.Base(path), ".log")
		if log, err := os.ReadFile(path); err == nil && bytes.Contains(report, []byte(" "+node+": ")) {
			t.Logf("the log of %s:\n%s", node, log)
		}
	}
	kept, err := os.MkdirTemp("", "storm") //nolint:usetesting // it must not be removed
	if err == nil {
		err = os.CopyFS(kept, os.DirFS(dir))
	}
	if err != nil {
		t.Fatalf("keeping the evidence: %v", err)
	}
	t.Logf("the record and all the logs are in %s", kept)
}
