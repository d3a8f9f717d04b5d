package main

import (
	"io/fs"
	"strings"
	"testing"
	"testing/fstest"
)

func TestAPauseThatMissesAPackagedServiceNamesTheCommandThatReachesIt(t *testing.T) {
	for path, want := range map[string]string{
		"var/lib/kestrel/host/config.toml":                                  "--data /var/lib/kestrel/host pause",
		"etc/systemd/system/multi-user.target.wants/kestrel@donate.service": "--data /var/lib/kestrel/donate pause",
		"run/systemd/units/invocation:kestrel@seed.service":                 "--data /var/lib/kestrel/seed pause",
		"var/lib/kestrel/.local":                                            "",
	} {
		err := missedServices(fstest.MapFS{path: {Mode: fs.ModeSymlink, Data: []byte("elsewhere")}}, "home", "pause")
		if (err == nil) != (want == "") || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("%s gave %v", path, err)
		}
	}
}
