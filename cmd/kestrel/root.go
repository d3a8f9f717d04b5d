package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
)

// version is set by the release build.
var version string

func newRoot() *cobra.Command {
	cobra.EnableCommandSorting = false
	a := new(app)
	root := &cobra.Command{
		Use:   "kestrel",
		Short: "Chat with models that nobody has downloaded",
		Long: `Kestrel runs mixture-of-experts models on your machine without downloading them first.
It fetches each expert from other volunteers when a chat first needs it, checks it
against the operator's signature, and keeps it. Your prompts never leave the machine.

Flags that describe this machine can also be set in the environment (--max-upload is
KESTREL_MAX_UPLOAD) or saved (kestrel config max-upload 5Mbit).`,
		Example: `  kestrel demo
  kestrel share hf:Qwen/Qwen3-30B-A3B-GGUF:Q4_K_M
  kestrel run LINK "Why do kestrels hover?"
  kestrel donate --disk 20GB`,
		Version:           buildVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return a.configure(cmd) },
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})

	flags := root.PersistentFlags()
	flags.StringVar(&a.dataDir, "data", settings.DefaultDataDir(), "the `folder` for weights, keys and settings")
	flags.StringVar(&a.configPath, "config", "", "the settings `file` (default config.toml in the data folder)")
	flags.StringVar(&a.join, "join", "", "the swarm's `invite` or link, or its id from kestrel swarms, in place of the one that was joined last")
	flags.BoolVarP(&a.verbose, "verbose", "v", false, "log what happens, in detail")
	flags.BoolVar(&a.tethered, "tethered", false, "exit when standard input ends")
	flags.Lookup("tethered").Hidden = true
	settings.Declare(flags, "data", "config", "join", "verbose")

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Chat:", a.joinCommand(), a.swarmsCommand(), a.runCommand(), a.serveCommand(), a.listCommand(), a.showCommand(),
		a.pullCommand(), a.importCommand(), a.exportCommand(), a.rmCommand(), a.engineCommand())
	group("Give:", a.donateCommand(), a.leaveCommand())
	group("Set limits:", a.configCommand(), a.pauseCommand(), a.resumeCommand(), a.serviceCommand())
	group("Run a swarm:", shareCommand(a), a.initCommand(), a.publishCommand(), a.describeCommand(), a.hostCommand(), a.withdrawCommand(),
		a.inviteCommand(), a.enrolCommand(), a.peersCommand(), a.banCommand(), a.seedCommand(), a.trackerCommand(), a.trackersCommand(), a.rotateKeyCommand())
	group("Look around:", a.demoCommand(), a.statusCommand(), a.doctorCommand(), a.generateCommand())
	return root
}

// configure fills in the flags that the command line left out.
func (a *app) configure(cmd *cobra.Command) error {
	a.cmd, a.stdout, a.stderr = cmd, cmd.OutOrStdout(), cmd.ErrOrStderr()
	cmd.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && settings.IsSetting(flag) {
			a.typedSettings = append(a.typedSettings, flag.Name)
		}
	})
	if err := settings.FromEnvironment(cmd.Flags()); err != nil {
		return err
	}
	if a.dataDir == "" {
		return errors.New("this user has no home, so say where to keep data with --data")
	}
	if !cmd.Flags().Changed("config") {
		a.configPath = filepath.Join(a.dataDir, settings.FileName)
	} else if _, err := os.Stat(a.configPath); err != nil {
		return err
	}
	if a.tethered {
		// The demo holds the other end, so its nodes go with it even if it is killed.
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin())
			os.Exit(1)
		}()
	}
	if err := settings.FromFile(cmd.Flags(), a.configPath, func(key string) bool { return isSetting(cmd.Root(), key) }); err != nil {
		return err
	}
	if a.patience < time.Second || a.maxConnections < 0 {
		return errors.New("--patience must be at least 1s, and --max-connections cannot be negative")
	}
	return nil
}

// isSetting reports whether any command takes a setting of this name.
func isSetting(root *cobra.Command, name string) bool {
	return slices.ContainsFunc(root.Commands(), func(c *cobra.Command) bool { return settings.IsSetting(c.Flag(name)) })
}

func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

// takes checks the number of a command's arguments, and shows what they are if it is wrong.
func takes(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}
