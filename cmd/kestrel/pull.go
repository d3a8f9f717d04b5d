package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/presets"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// notKept is for a model whose imported weights a pull could not copy.
const notKept = "%s is not kept, because the disk or the --cache limit has no room for a copy of its imported weights."

func newPullCommand(env *environment) *cobra.Command {
	var all, background, cancel bool
	cmd := &cobra.Command{
		Use:   "pull MODEL",
		Short: "Download a model's most used parts ahead of time, or all of it",
		Long: `Pull downloads the weights that every chat needs, and the experts that the swarm's chats use most. With --all
it downloads the whole model, so that any chat works offline. If a pull is interrupted, the next one resumes
it. Pull reads the weights that are here already, and downloads any damaged ones again.

With --all or --background the model is kept: its weights never make way for another's, even if the pull is
interrupted or cancelled. Only kestrel rm deletes them. Weights in an imported file are copied, if there is room.

With --background, pull returns at once. A running kestrel serve or kestrel donate then downloads the whole
model whenever your connection is idle, at a lower priority than anyone's chat, and continues after a restart.
It follows a new version that has mostly the same weights, and stops at any other.
To see how far it has got, run kestrel list.

You can pull a model that the operator has staged, so that it is here when it is released. It answers only from
then on. If an earlier version has been released, ask for the new one as MODEL@staged.`,
		Example:           "  kestrel pull synth\n  kestrel pull --all synth\n  kestrel pull --background synth",
		Args:              takes(1, 1),
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			return withChatter(ctx, env, func(c control.Chatter) error {
				model, err := withoutPreset(ctx, env, c, args[0])
				if err != nil {
					return err
				}
				if background || cancel {
					return pullWhenIdle(ctx, env, c, model, background)
				}
				stop := progress.NewLine(env.stderr).Follow(ctx, c.Progress)
				m, err := c.Pull(ctx, model, all)
				stop()
				if err != nil {
					return err
				}
				tellOfUploads(env)
				if all && !m.Kept {
					env.note(notKept, m.Ref())
				}
				tellOfFiles(env, m)
				return reportHolding(env, m)
			})
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "fetch the whole model, and keep it until kestrel rm")
	cmd.Flags().BoolVar(&background, "background", false, "fetch the whole model while your connection is idle, and do not wait for it")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "stop fetching the model in the background")
	cmd.MarkFlagsMutuallyExclusive("background", "cancel")
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	return cmd
}

// withoutPreset returns the model that a name stands for, for a command that fetches or copies it. It guesses no tag.
func withoutPreset(ctx context.Context, env *environment, c control.Chatter, asked string) (model string, _ error) {
	set, err := presets.Load(env.dir.PresetsFile())
	model, _ = set.Resolve(asked, func() []string {
		models, _ := c.List(ctx) // Without a list of models, the command fails too, and says why.
		return presets.RefsOf(models)
	})
	return model, err
}

func pullWhenIdle(ctx context.Context, env *environment, c control.Chatter, model string, whole bool) error {
	goal := inventory.GoalNone
	if whole {
		goal = inventory.GoalWhole
	}
	m, err := c.FetchWhenIdle(ctx, model, goal)
	if err != nil {
		return err
	}
	if m.IdleGoal != inventory.GoalNone {
		env.note("%s: %s.", m.Name, idleWords(m))
	} else if whole && !m.Kept {
		env.note(notKept, m.Ref())
	}
	if whole {
		tellOfFiles(env, m)
	}
	return reportHolding(env, m)
}

// idleWords returns a phrase for the user that says what part of a model is being downloaded in the
// background.
func idleWords(m inventory.Model) string {
	switch {
	case m.IdleHalted != "":
		return "waiting to fetch the rest (" + m.IdleHalted + ")"
	case m.IdleGoal == inventory.GoalWhole:
		return "fetching the rest while your connection is idle"
	case m.IdleGoal == inventory.GoalFill:
		return "fetching the rest while your connection is idle, since your chats need most of the model"
	default:
		return "fetching what your next message is likely to need"
	}
}

// tellOfFiles names the imported files that a model needs. They may have been imported for another model or version.
func tellOfFiles(env *environment, m inventory.Model) {
	for _, path := range m.Files {
		env.note("Weights of %[1]s are read from %[2]s, so keep that file, or run `kestrel import --copy %[1]s %[2]s` first.", m.Ref(), path)
	}
}

// reportHolding says how much of a model is here. Weights are of no use offline without the engine that runs them, so it
// also offers to install that, or says that it is missing.
func reportHolding(env *environment, m inventory.Model) error {
	err := env.report(m, func(w io.Writer) {
		fmt.Fprintf(w, "This machine has %s of %s: %d of its %d slices.\n", localShare(m), m.Ref(), m.LocalSlices, m.Slices)
	})
	if m.Retired == inventory.Staged {
		env.note("It will answer once the operator has released it.")
	}
	if err != nil || m.Engine != manifest.EngineLlama {
		return err
	}
	missing := offerEngine(env.cmd.Context(), env, m.Engine)
	if missing == nil {
		_, missing = libs.Find(env.node.engine.dir)
	}
	if missing != nil {
		env.note("This machine cannot run the model yet, and needs the network once more for that: %v.", missing)
	}
	return nil
}
