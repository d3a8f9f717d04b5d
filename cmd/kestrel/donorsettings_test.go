package main

import (
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
)

func TestAServeThatBeginsToDonateTakesTheSavedChoice(t *testing.T) {
	env := &environment{cmd: new(cobra.Command), configPath: filepath.Join(t.TempDir(), "config.toml")}
	if err := settings.Save(env.configPath, map[string]string{"except": "b", "mirror": "a"}); err != nil {
		t.Fatal(err)
	}
	if err := takeDonorSettings(env); err != nil || env.node.choice().Wants("b") || !env.node.mirror.Any() {
		t.Errorf("it has chosen %+v, and mirrors %+v: %v", env.node.choice(), env.node.mirror, err)
	}
}
