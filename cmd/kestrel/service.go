package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/node"
)

func newServiceCommand(env *environment) *cobra.Command {
	install := &cobra.Command{
		Use:   "install",
		Short: "Start Kestrel now, and whenever this machine starts",
		Long: `Install sets up a system service that runs kestrel donate on this data folder, or kestrel serve if no --disk
is given. It also saves the settings that you give with it. It uses systemd, launchd or Windows's services. On
Windows, run it as an administrator. On macOS, the service starts at login, or at boot if root installs it.`,
		Example: "  kestrel service install --disk 20GB",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return installService(env, cmd) },
	}
	declareDonorFlags(env, install)

	cmd := &cobra.Command{
		Use:     "service",
		Short:   "Run Kestrel in the background, from boot",
		Example: "  kestrel service install --disk 20GB\n  kestrel service uninstall",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(install, &cobra.Command{
		Use:     "uninstall",
		Short:   "Stop and remove the service, but keep its data",
		Example: "  kestrel service uninstall",
		Args:    takes(0, 0),
		RunE:    func(*cobra.Command, []string) error { return uninstallService(env) },
	})
	return cmd
}

// serviceFor describes the system service that runs a kestrel command, such as donate, on this data folder.
func serviceFor(env *environment, command string) autostart.Service {
	dataDir, _ := filepath.Abs(string(env.dir)) // Abs fails only if the working folder has been deleted.
	args := []string{command, "--data", dataDir}
	if env.cmd.Flags().Changed("config") {
		configPath, _ := filepath.Abs(env.configPath)
		args = append(args, "--config", configPath)
	}
	if chosen := cmp.Or(env.node.engine.dir, os.Getenv(libs.EnvDir)); chosen != "" {
		engineDir, _ := filepath.Abs(chosen)
		args = append(args, "--llama-dir", engineDir)
	}
	return autostart.Service{Name: autostart.NameFor(command, dataDir), Args: args}
}

func installService(env *environment, cmd *cobra.Command) error {
	command := "serve"
	if env.node.limits.Disk > 0 {
		command = "donate"
		if err := checkDisk(env, env.node.limits.Disk); err != nil {
			return err
		}
	}
	invite, err := env.invite()
	if err == nil && env.join != "" {
		invite, err = vetInvite(cmd.Context(), env)
	}
	if err != nil {
		return err
	}
	if err := uninstallService(env); err != nil && !errors.Is(err, autostart.ErrNotInstalled) {
		return err
	}
	if _, running := env.findRunning(cmd.Context()); running {
		return fmt.Errorf("the data folder %s is %w; stop that one first", env.dir, node.ErrInUse)
	}

	// The settings are saved in the file, because the service will see neither this command line nor these environment
	// variables.
	given := settings.Given(cmd.LocalNonPersistentFlags())
	if err := settings.Save(env.configPath, given); err != nil {
		return err
	}
	if env.join != "" {
		if err := joined.Join(string(env.dir), invite); err != nil {
			return err
		}
	}
	service := serviceFor(env, command)
	caveat, err := service.Install()
	if err != nil {
		return fmt.Errorf("installing the service: %w", err)
	}
	env.note("The service %s now runs `kestrel %s`. `kestrel config` shows how it is doing.", service.Name, command)
	if caveat != "" {
		env.note("%s", caveat)
	}
	return nil
}

func uninstallService(env *environment) error {
	err := serviceFor(env, "donate").Uninstall()
	if errors.Is(err, autostart.ErrNotInstalled) {
		err = serviceFor(env, "serve").Uninstall()
	}
	return err
}
