package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
)

// modelNames is the value of a flag that names models, with commas between them.
type modelNames []string

func (l *modelNames) Set(text string) error {
	names := strings.Fields(strings.ReplaceAll(text, ",", " "))
	for _, name := range names {
		if err := manifest.CheckName(name); err != nil {
			return err
		}
	}
	*l = names
	return nil
}

func (l *modelNames) String() string { return strings.Join(*l, ",") }

func (*modelNames) Type() string { return "models" }

func declareChoice(env *environment, cmd *cobra.Command) {
	cmd.Flags().Var(&env.node.only, "only", "as a donor, take copies only of these models, as in --only qwen3,glm")
	cmd.Flags().Var(&env.node.except, "except", "as a donor, take no copies of these models, as in --except qwen3,glm")
	settings.Declare(cmd.Flags(), "only")
	settings.Declare(cmd.Flags(), "except")
}

// checkChoice refuses a model that the owner both asks for and leaves out.
func checkChoice(env *environment) error {
	choice := env.node.choice()
	for _, name := range slices.Concat(env.node.only, env.node.mirror.Names) {
		if !choice.Wants(name) {
			return fmt.Errorf("the settings only, except and mirror disagree on whether to keep %s; `kestrel config` shows the saved ones", name)
		}
	}
	return nil
}

func (o *nodeOptions) choice() donor.Choice { return donor.Choice{Only: o.only, Except: o.except} }
