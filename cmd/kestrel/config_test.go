package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
)

func TestConfigRefusesAMistakenNumberInPlainWords(t *testing.T) {
	for _, c := range []struct{ name, value, refusal string }{
		{"saved-contexts", "100", "write 100GB"},
		{"saved-contexts", "0.5", "write 0.5GB"},
		{"saved-contexts", "0", ""},
		{"saved-contexts", "100kB", ""},
		{"saved-contexts", "2000000000", ""},
		{"headroom", "20", "write 20GB"},
		{"headroom", "0", ""},
		{"memory", "16", "write 16GB"},
		{"cache", "100", "write 100GB"},
		{"listen", ":99999", "not a host:port"},
		{"http", "8080", "not a host:port"},
		{"allow-origin", "chat.example", "with its scheme"},
		{"allow-origin", "https://chat.example/app", "without a path"},
		{"allow-origin", "https://chat.example/,chrome-extension://*,*.example,*", ""},
		{"parallel", "300", `"300" is not a whole number from 0 to 255`},
		{"parallel", "255", ""},
		{"threads", "many", "from 0 to 65535"},
		{"context", "8k", "a whole number"},
		{"gpu-layers", "all", "is not a number"},
		{"private", "please", "true or false"},
	} {
		dir := t.TempDir()
		root := newRoot()
		root.SetArgs([]string{"--data", dir, "config", c.name, c.value})
		err := root.ExecuteContext(t.Context())
		saved := settings.Saved(filepath.Join(dir, settings.FileName), c.name)
		right := err == nil && saved == c.value
		if c.refusal != "" {
			right = err != nil && strings.Contains(err.Error(), c.refusal) && saved == ""
		}
		if !right {
			t.Errorf("config %s %s saved %q, with the error %v; want the refusal %q", c.name, c.value, saved, err, c.refusal)
		}
	}
}

func TestAHeadroomThatWasSavedWithoutAUnitIsInGigabytes(t *testing.T) {
	path := filepath.Join(t.TempDir(), settings.FileName)
	settings.Save(path, map[string]string{"headroom": "20"})
	flags, env := blankSettings()
	if err := settings.FromFile(flags, path, anyKey); err != nil || env.node.limits.Headroom != 20e9 {
		t.Errorf("got %v and %v", env.node.limits.Headroom, err)
	}
}

func TestConfigPrintsAChangeAsJSON(t *testing.T) {
	for args, want := range map[string]string{"parallel 2": `{"setting":"parallel","value":"2"}`, "--unset parallel": `{"setting":"parallel","value":""}`} {
		var out strings.Builder
		root := newRoot()
		root.SetOut(&out)
		root.SetArgs(append([]string{"--data", t.TempDir(), "config", "--json"}, strings.Fields(args)...))
		if err := root.ExecuteContext(t.Context()); err != nil || out.String() != want+"\n" {
			t.Errorf("%s printed %q, with the error %v", args, out.String(), err)
		}
	}
}

func TestABadSettingLiftsNoLimit(t *testing.T) {
	for want, saved := range map[string]map[string]string{
		"set to be offline": {"max-upload": "5", "offline": "true"},
		"monthly-cap":       {"cache": "much", "monthly-cap": "5 gigs"},
	} {
		dir := t.TempDir()
		settings.Save(filepath.Join(dir, settings.FileName), saved)
		root := newRoot()
		root.SetArgs([]string{"--data", dir, "publish", filepath.Join(dir, "m.gguf")})
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %v", saved, err)
		}
	}
}

func TestABadVariableLiftsNoLimit(t *testing.T) {
	t.Setenv("KESTREL_OFFLINE", "yes")
	dir := t.TempDir()
	settings.Save(filepath.Join(dir, settings.FileName), map[string]string{"offline": "false"})
	root := newRoot()
	root.SetArgs([]string{"--data", dir, "publish", filepath.Join(dir, "m.gguf")})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), `"yes"`) {
		t.Errorf("got %v", err)
	}
}
