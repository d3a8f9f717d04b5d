package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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

// typedOnce is a flag of models that refuses to be repeated on one command line, if that would drop some of them.
type typedOnce struct {
	pflag.Value
	env *environment
}

func (f typedOnce) Set(text string) error {
	before := f.String()
	err := f.Value.Set(text)
	isBeingTyped := f.env.cmd == nil // Any later value is a change of the setting.
	after := strings.Split(f.String(), ",")
	isDropped := func(name string) bool { return !slices.Contains(append(after, "", "true", "false"), name) }
	if err == nil && isBeingTyped && slices.ContainsFunc(strings.Split(before, ","), isDropped) {
		return fmt.Errorf("give that flag once, with commas between the models, as in %s,%s", before, text)
	}
	return err
}

func declareChoice(env *environment, cmd *cobra.Command) {
	cmd.Flags().Var(typedOnce{&env.node.only, env}, "only", "as a donor, take copies only of these models, as in --only qwen3,glm")
	cmd.Flags().Var(typedOnce{&env.node.except, env}, "except", "as a donor, take no copies of these models, as in --except qwen3,glm")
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
