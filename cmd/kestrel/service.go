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
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
)

func (a *app) serviceCommand() *cobra.Command {
	install := &cobra.Command{
		Use:   "install",
		Short: "Start Kestrel now, and whenever this machine starts",
		Long: `Install saves the settings that are given with it, and has the system run kestrel donate on this data folder,
or kestrel serve if no disk is given. It uses systemd, launchd or Windows's services. On Windows it needs an
administrator. On macOS it starts at login, or at boot if root installs it.`,
		Example: "  kestrel service install --disk 20GB",
		Args:    takes(0, 0),
		RunE:    a.installService,
	}
	a.donorFlags(install)

	cmd := &cobra.Command{
		Use:     "service",
		Short:   "Run Kestrel in the background, from boot",
		Example: "  kestrel service install --disk 20GB\n  kestrel service uninstall",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(install, &cobra.Command{
		Use:     "uninstall",
		Short:   "Stop Kestrel, and no longer start it. Its data stays",
		Example: "  kestrel service uninstall",
		Args:    takes(0, 0),
		RunE:    func(*cobra.Command, []string) error { return a.uninstallService() },
	})
	return cmd
}

// service describes the service that runs a command on this data folder.
func (a *app) service(command string) autostart.Service {
	dataDir, _ := filepath.Abs(a.dataDir) // which fails only if the working folder is gone
	args := []string{command, "--data", dataDir}
	if a.cmd.Flags().Changed("config") {
		configPath, _ := filepath.Abs(a.configPath)
		args = append(args, "--config", configPath)
	}
	if chosen := cmp.Or(a.engine.dir, os.Getenv(libs.EnvDir)); chosen != "" {
		engineDir, _ := filepath.Abs(chosen)
		args = append(args, "--llama-dir", engineDir)
	}
	return autostart.Service{Name: autostart.NameFor(command, dataDir), Args: args}
}

func (a *app) installService(cmd *cobra.Command, _ []string) error {
	command := "serve"
	if a.limits.Disk > 0 {
		command = "donate"
		if err := a.checkDisk(a.limits.Disk); err != nil {
			return err
		}
	}
	if _, err := a.invite(); err != nil {
		return err
	}
	if err := a.uninstallService(); err != nil && !errors.Is(err, autostart.ErrNotInstalled) {
		return err
	}
	if _, running := control.FindProcess(cmd.Context(), a.dataDir); running {
		return fmt.Errorf("the data folder %s is %w; stop that one first", a.dataDir, node.ErrInUse)
	}

	// The service will have neither this command line nor this environment.
	given := settings.Given(cmd.LocalNonPersistentFlags())
	if err := settings.Save(a.configPath, given); err != nil {
		return err
	}
	if a.join != "" {
		invite, err := a.invite()
		if err != nil {
			return err
		}
		if err := joined.Join(a.dataDir, invite); err != nil {
			return err
		}
	}
	service := a.service(command)
	caveat, err := service.Install()
	if err != nil {
		return fmt.Errorf("installing the service: %w", err)
	}
	a.note("The service %s now runs `kestrel %s`. `kestrel config` shows how it is doing.", service.Name, command)
	if caveat != "" {
		a.note("%s", caveat)
	}
	return nil
}

func (a *app) uninstallService() error {
	err := a.service("donate").Uninstall()
	if errors.Is(err, autostart.ErrNotInstalled) {
		err = a.service("serve").Uninstall()
	}
	return err
}
