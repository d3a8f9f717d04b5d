package presets

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestWithNoDescriptorsAMissingFileIsNoErrorAndASoundOneIsNotCondemned(t *testing.T) {
	sound := filepath.Join(t.TempDir(), "presets.json")
	if err := os.WriteFile(sound, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	_, missingErr := Load(sound + ".missing")
	_, soundErr := Load(sound)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if missingErr != nil {
		t.Errorf("with no presets: %v", missingErr)
	}
	if soundErr == nil || strings.Contains(soundErr.Error(), "delete") {
		t.Errorf("with a sound file that cannot be opened: %v", soundErr)
	}
}
