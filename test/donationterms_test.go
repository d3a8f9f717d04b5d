//go:build unix

package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDonateBesideServeKeepsItsFlagsOverSettingsSavedMeanwhile(t *testing.T) {
	t.Parallel()
	m := newReadySwarm(t).volunteer()
	serving := m.daemon("serve")
	m.run("config", "disk", "90MB")
	m.run("config", "max-upload", "90Mbit")
	m.run("donate", "--disk", "10MB", "--max-upload", "7Mbit")
	awaitPage(t, serving, "/ui/limits", "max-upload")
	for path, want := range map[string]string{"/ui/state": `"cap_bytes":10000000`, "/ui/limits": "7Mbit"} {
		response, err := http.Get(serving.URL + path)
		wantWords(t, fetch(t, response, err), want)
	}
}

func TestDonateIsRefusedBesideAServeThatLacksItsVariablesOrItsFile(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	file := filepath.Join(t.TempDir(), "strict.toml")
	check(t, os.WriteFile(file, []byte("private = true\n"), 0o600))
	for _, variable := range []string{"KESTREL_PRIVATE=true", "KESTREL_OFFLINE=true", "KESTREL_MAX_UPLOAD=1Mbit", "KESTREL_CONFIG=" + file} {
		t.Run(strings.Split(variable, "=")[0], func(t *testing.T) {
			m := s.join(newMachine(t))
			m.daemon("serve")
			m.env = append(m.env, variable)
			m.begin("donate", "--disk", "10MB").fail("in use")
		})
	}
}

func TestAMirrorBesideServeSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	m := newReadySwarm(t).volunteer()
	m.daemon("serve")
	m.begin("donate", "--mirror").fail("in use", "`kestrel serve`", "stop it, and run this command again")
	m.begin("donate", "--mirror", "--disk", "10MB").fail("in use", "`kestrel serve`", "stop it, and run this command again")
}
