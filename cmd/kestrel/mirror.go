package main

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
)

// mirrorFlag is the value of --mirror: true, false, or the names of models with commas between them.
type mirrorFlag struct{ donor.Mirrored }

func (f *mirrorFlag) Set(text string) error {
	// Taken for a model's name, "off" would turn mirroring on.
	switch strings.ToLower(text) {
	case "off", "no", "none":
		text = "false"
	case "on", "yes", "all":
		text = "true"
	}
	if all, err := strconv.ParseBool(text); err == nil || text == "" {
		f.Mirrored = donor.Mirrored{All: all}
		return nil
	}
	var names modelNames
	if err := names.Set(text); err != nil {
		return err
	}
	f.Mirrored = donor.Mirrored{Names: names}
	return nil
}

func (f *mirrorFlag) String() string {
	if len(f.Names) > 0 {
		return strings.Join(f.Names, ",")
	}
	return strconv.FormatBool(f.All)
}

func (*mirrorFlag) Type() string { return "models" }

func declareMirror(env *environment, cmd *cobra.Command) {
	cmd.Flags().Var(typedOnce{&env.node.mirror, env}, "mirror", "as a donor, keep all of every model, or of those named, as in --mirror=qwen3,glm")
	cmd.Flags().Lookup("mirror").NoOptDefVal = "true"
	settings.Declare(cmd.Flags(), "mirror")
}

// takesMirrored accepts the names of models after --mirror, as that flag's value.
func takesMirrored(env *environment) cobra.PositionalArgs {
	return func(cmd *cobra.Command, names []string) error {
		switch {
		case len(names) == 0:
			return nil
		case !env.node.mirror.Any():
			return errors.New("usage: " + cmd.UseLine())
		}
		return cmd.Flags().Set("mirror", strings.Join(append(env.node.mirror.Names, names...), ","))
	}
}

// uncapMirror lifts the cap of a mirror that has been given none, and reports whether it has.
func uncapMirror(env *environment) bool {
	if !env.node.mirror.Any() || env.cmd.Flags().Changed("disk") {
		return false
	}
	env.node.limits.Disk = math.MaxInt64
	noteUncappedMirror(env)
	return true
}

func noteUncappedMirror(env *environment) {
	env.note("No --disk is given, so this mirror may fill the disk until only %s is free.", env.node.limits.Headroom)
}
