package main

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestARepeatedFlagOfModelsDropsNone(t *testing.T) {
	for _, flag := range []string{"only", "except", "mirror"} {
		env := new(environment)
		cmd := new(cobra.Command)
		declareChoice(env, cmd)
		declareMirror(env, cmd)
		if err := cmd.ParseFlags([]string{"--" + flag + "=a", "--" + flag + "=b"}); err == nil {
			t.Errorf("a second --%s has replaced the first", flag)
		}
		env.cmd = cmd
		if err := cmd.Flags().Set(flag, "c"); err != nil {
			t.Errorf("the setting %s cannot be changed later: %v", flag, err)
		}
	}
}
