package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAServicesLimitsComeFromItsFlagsAndThenItsFiles(t *testing.T) {
	defaults := filepath.Join(t.TempDir(), "donate.toml")
	os.WriteFile(defaults, []byte("max-upload = '9Mbit'\nmonthly-cap = '1GB'\n"), 0o600)
	got := serviceSettings(new(environment), []string{"donate", "--data", "somewhere", "--max-upload=1Mbit", "--defaults", defaults})
	if got["max-upload"] != "1Mbit" || got["monthly-cap"] != "1GB" {
		t.Errorf("its settings are %v", got)
	}
}
