package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
)

// operatorGroup is the title and the id of the group of an operator's commands.
const operatorGroup = "Run a swarm:"

func newRoot() *cobra.Command {
	cobra.EnableCommandSorting = false
	env := new(environment)
	root := &cobra.Command{
		Use:   "kestrel",
		Short: "Chat with models that nobody has downloaded",
		Long: `Kestrel runs mixture-of-experts models on your machine without downloading them first. Such a model has
thousands of parts, called experts, and each token needs only a few. Kestrel fetches each expert from other
volunteers when a chat first needs it, checks it, and keeps it. Your prompts never leave this machine.

The machines that share a set of models are a swarm. Its operator chooses the models, and signs the list of
them, which is called the catalogue. Models travel in slices, of about one expert each. A seed serves the
original files, donors keep copies, chatters run the models, and a tracker tells them all who has which slice.

Flags that describe this machine can also be set in the environment (--max-upload is KESTREL_MAX_UPLOAD), or
saved for every later command (kestrel config max-upload 5Mbit).`,
		Example: `  kestrel demo
  kestrel share hf:Qwen/Qwen3-30B-A3B-GGUF:Q4_K_M
  kestrel run LINK "Why do kestrels hover?"
  kestrel donate --disk 20GB`,
		Version:           buildVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return env.configure(cmd) },
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})

	flags := root.PersistentFlags()
	flags.StringVar((*string)(&env.dir), "data", settings.DefaultDataDir(), "the `folder` for weights, keys and settings")
	flags.StringVar(&env.configPath, "config", "", "the settings `file` (default config.toml in the data folder)")
	flags.StringVar(&env.defaultsPath, "defaults", "", "a `file` with the values of the settings that are not saved in the settings file")
	flags.StringVar(&env.join, "join", "", "use this swarm instead of the one that you joined last; give its `invite`, its link, or its id from kestrel swarms")
	flags.BoolVarP(&env.verbose, "verbose", "v", false, "log what happens, in detail")
	flags.BoolVar(&env.tethered, "tethered", false, "exit when standard input ends")
	flags.Lookup("tethered").Hidden = true
	settings.Declare(flags, "data", "config", "join", "verbose")

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Chat:", newJoinCommand(env), newSwarmsCommand(env), newRunCommand(env), newServeCommand(env), newListCommand(env), newShowCommand(env),
		newPsCommand(env), newStopCommand(env),
		newPullCommand(env), newImportCommand(env), newExportCommand(env), newRmCommand(env), newPresetCommand(env), newEngineCommand(env))
	group("Donate disk:", newDonateCommand(env), newLeaveCommand(env))
	group("Set limits:", newConfigCommand(env), newPauseCommand(env), newResumeCommand(env), newServiceCommand(env))
	asks := env.obeyPauses
	lists := env.obeyPausesUnlessListing
	group(operatorGroup, newShareCommand(env), newInitCommand(env), asks(newPublishCommand(env)), asks(newReleaseCommand(env)),
		asks(newDescribeCommand(env)), newHostCommand(env),
		asks(newWithdrawCommand(env)), asks(newDiscardCommand(env)), lists(newInviteCommand(env)), asks(newEnrolCommand(env)), asks(newPeersCommand(env)),
		lists(newBanCommand(env)), newSeedCommand(env), lists(newSeedsCommand(env)), newTrackerCommand(env), lists(newTrackersCommand(env)),
		asks(newRotateKeyCommand(env)), asks(newCatchUpCommand(env)), asks(newSuccessorCommand(env)))
	group("Try out and check:", newDemoCommand(env), newStatusCommand(env), newDoctorCommand(env), newGenerateCommand())
	root.AddCommand(newLingerCommand(env))
	return root
}

// isSetting reports whether any command takes a setting of this name.
func isSetting(root *cobra.Command, name string) bool {
	return slices.ContainsFunc(root.Commands(), func(c *cobra.Command) bool { return settings.IsSetting(c.Flag(name)) })
}

// takes returns a check that a command has from minArgs to maxArgs arguments. Its error is the command's usage line.
func takes(minArgs, maxArgs int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < minArgs || len(args) > maxArgs {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}
