package scenario

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Published figures name swarms by their numbers, so a number must always draw the same one.
// None of these needs a recorded trace.
func TestANumberAlwaysDrawsTheSameSwarm(t *testing.T) {
	const python = "/usr/bin/python3"
	if err := exec.Command(python, "-c", "import yaml").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skip("scripts/draw-swarm needs Python and PyYAML")
	}
	for _, tc := range []struct {
		number string
		flags  []string
		file   string
		digest string
	}{
		{"101", nil, "drawn-101.yaml", "4638cf31a2d1fd00"},
		{"102", []string{"--loss"}, "drawn-102.yaml", "d5856f9ae54b638a"},
		{"101", []string{"--large"}, "large-101.yaml", "b6ae3290f9d3b3b1"},
		{"401", []string{"--flat"}, "flat-day-401.yaml", "39b678b0209c3576"},
		{"403", []string{"--flat"}, "flat-flagship-403.yaml", "0499fe3c34dbb066"},
		{"404", []string{"--flat", "--large"}, "flat-large-launch-404.yaml", "8478c6f2eb31c8a7"},
	} {
		dir := t.TempDir()
		args := append([]string{"../../scripts/draw-swarm", tc.number, dir}, tc.flags...)
		if output, err := exec.Command(python, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		path := filepath.Join(dir, tc.file)
		if _, err := Load(path); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(path)
		if digest := fmt.Sprintf("%.8x", sha256.Sum256(text)); digest != tc.digest {
			t.Errorf("%s %v has the digest %s, want %s:\n%s", tc.file, tc.flags, digest, tc.digest, text)
		}
	}
}
