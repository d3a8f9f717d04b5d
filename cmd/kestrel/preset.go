package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/presets"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func newPresetCommand(env *environment) *cobra.Command {
	var (
		preset        presets.Preset
		contextTokens uint32
		reasoning     string
		deletes       bool
	)
	cmd := &cobra.Command{
		Use:   "preset [NAME [MODEL]]",
		Short: "Give a model a name of your own, with a system prompt, sampling and a context",
		Long: `Preset saves settings for MODEL under NAME, in place of any earlier ones. You can then give NAME as the model
to kestrel run, or to a program that uses the API. Whatever a request sets itself comes first. Without MODEL,
the settings are for the model that is called NAME. Without NAME, preset lists the presets. If another
model is called NAME too, that one is NAME@VERSION.

A model is loaded once for all of its presets. It gets the largest context that they name, in place of the
saved setting context, when it is next loaded; kestrel stop unloads it. --context on run or serve comes first.`,
		Example: `  kestrel preset terse synth --system "Answer in one sentence." --temperature 0.2
  kestrel preset synth --context 65536
  kestrel preset --delete terse`,
		Args: takes(0, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			hasSettings := false
			cmd.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) { hasSettings = hasSettings || (flag.Changed && flag.Name != "json") })
			switch {
			case len(args) == 0 && hasSettings:
				return errors.New("give the NAME of the preset")
			case len(args) == 0:
				return listPresets(env)
			case len(args) == 1 && !hasSettings:
				return errors.New("give a MODEL, or some settings; `kestrel preset` lists the presets")
			}
			name := args[0]
			preset.Model = args[len(args)-1]
			preset.ContextTokens = int(contextTokens)
			for flag, given := range map[string]*bool{
				"temperature": &preset.Temperature.Given, "top-k": &preset.TopK.Given, "top-p": &preset.TopP.Given, "min-p": &preset.MinP.Given,
				"repeat-penalty": &preset.RepeatPenalty.Given, "presence-penalty": &preset.PresencePenalty.Given,
			} {
				*given = cmd.Flags().Changed(flag)
			}
			model, _, _ := strings.Cut(preset.Model, "@")
			err := cmp.Or(manifest.CheckName(name), manifest.CheckName(model), preset.Check(),
				(*api.Effort)(&preset.Effort).UnmarshalJSON([]byte(strconv.Quote(reasoning))), env.dir.Create())
			if err != nil {
				return err
			}
			return presets.Update(env.dir.PresetsFile(), func(set presets.Set) error {
				_, exists := set[name]
				switch other, isPreset := set[model]; {
				case deletes && !exists:
					return fmt.Errorf("there is no preset %s; `kestrel preset` lists them", name)
				case deletes:
					delete(set, name)
				case isPreset && !strings.HasPrefix(other.Model+"@", model+"@"):
					return fmt.Errorf("%s is a preset; name its model, which is %s", model, other.Model)
				default:
					set[name] = preset
				}
				return nil
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&preset.System, "system", "", "the system `message`, for a conversation that has none")
	flags.Uint32Var(&contextTokens, "context", 0, "the model's longest conversation, in `tokens`")
	flags.StringVar(&reasoning, "reasoning", "", "the `level` of reasoning: none, low, medium or high")
	flags.Float64Var(&preset.Temperature.Value, "temperature", 0, "sample at this temperature")
	flags.IntVar(&preset.TopK.Value, "top-k", 0, "sample only from so many of the likeliest tokens")
	flags.Float64Var(&preset.TopP.Value, "top-p", 0, "sample only from the likeliest tokens whose probabilities add up to this")
	flags.Float64Var(&preset.MinP.Value, "min-p", 0, "leave out tokens whose probability is less than this share of the likeliest's")
	flags.Float64Var(&preset.RepeatPenalty.Value, "repeat-penalty", 0, "make recent tokens less likely by this factor")
	flags.Float64Var(&preset.PresencePenalty.Value, "presence-penalty", 0, "subtract this from the score of each recent token")
	flags.BoolVar(&deletes, "delete", false, "delete the preset, but none of its model's weights")
	env.declareJSON(cmd)
	return cmd
}

func listPresets(env *environment) error {
	set, err := presets.Load(env.dir.PresetsFile())
	if err != nil {
		return err
	}
	return env.report(map[string]any{"presets": set}, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tSETTINGS")
		for _, name := range slices.Sorted(maps.Keys(set)) {
			settings, _ := json.Marshal(set[name]) // They have just been read from JSON.
			fmt.Fprintf(w, "%s\t%s\n", name, settings)
		}
	})
}

// llamaWithPresets returns the engine's configuration, in which presets give their models a context. Like anything that is saved,
// they yield to a flag or a variable.
func (env *environment) llamaWithPresets(log *slog.Logger) llama.Config {
	cfg := env.node.engine.llamaConfig(log)
	if env.given["context"] == "" {
		cfg.ContextFor = func(model string, isModel func(string) bool) int {
			set, _ := presets.Load(env.dir.PresetsFile()) // Each chat reports a file that cannot be read.
			return set.ContextOf(model, isModel)
		}
	}
	return cfg
}
