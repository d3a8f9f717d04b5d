package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newServiceCommand(env *environment) *cobra.Command {
	var asRoot bool
	install := &cobra.Command{
		Use:   "install",
		Short: "Start Kestrel now, and whenever this machine starts",
		Long: `Install sets up a system service that runs kestrel donate on this data folder, or kestrel serve if neither
--disk nor --mirror is given. It also saves the settings that you give with it. It uses systemd, launchd or
Windows's services. On Windows, run it as an administrator. On macOS, the service starts at login, or at boot if
root installs it. If the new service does not start, the earlier service and settings are put back.

If root installs it through systemd, the service runs as the owner of the data folder, and is confined as the
packaged unit is: it sees no home folder, so keep the files that you import elsewhere. Root's usual data folder
is first given to a new user, kestrel-service. Any other folder of root's is refused, unless you add --as-root.
So is a folder whose owner cannot read the weights on a drive to which it links.
The service can write only in its data folder, on any drive to which you have linked its weights by then, and
in the folder of --config if that has nothing else.`,
		Example: "  kestrel service install --disk 20GB",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return installService(env, cmd, asRoot) },
	}
	install.Flags().BoolVar(&asRoot, "as-root", false, "if root installs it, run the service as root, which can read every file on this machine")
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
	dataDir, _ := gguf.AbsPath(string(env.dir)) // That fails only if a folder on the way is missing.
	args := []string{command, "--data", dataDir}
	writable := []string{dataDir}
	var readable []string
	if env.cmd.Flags().Changed("config") {
		configPath, _ := gguf.AbsPath(env.configPath)
		args = append(args, "--config", configPath)
		if dir := filepath.Dir(configPath); holdsOnlySettings(dir) {
			writable = append(writable, dir)
		} else if !strings.HasPrefix(configPath, dataDir+string(filepath.Separator)) {
			readable = append(readable, configPath)
		}
	}
	// The owner may have moved the weights to another drive, and left a link in their place.
	for _, role := range []wire.Role{wire.Donor, wire.Chatter} {
		for _, dir := range []string{filepath.Join(dataDir, role.String()), filepath.Join(dataDir, role.String(), node.SlicesDir)} {
			info, statErr := os.Lstat(dir)
			if target, err := filepath.EvalSymlinks(dir); err == nil && statErr == nil && info.Mode()&os.ModeSymlink != 0 {
				writable = append(writable, target)
			}
		}
	}
	if chosen := cmp.Or(env.node.engine.dir, os.Getenv(libs.EnvDir)); chosen != "" {
		engineDir, _ := gguf.AbsPath(chosen)
		args = append(args, "--llama-dir", engineDir)
		readable = append(readable, engineDir)
	}
	return confine(env, autostart.Service{Name: autostart.NameFor(command, dataDir), Args: args, Writable: writable}, readable...)
}

// holdsOnlySettings reports whether a folder is Kestrel's alone, so that a service may be let write in it. Its page then can
// save a changed limit.
func holdsOnlySettings(dir string) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return entry.IsDir() || !strings.Contains(entry.Name(), ".toml")
	})
}

func installService(env *environment, cmd *cobra.Command, asRoot bool) error {
	command := "serve"
	if env.node.limits.Disk > 0 {
		command = "donate"
		if err := checkDisk(env, env.node.limits.Disk); err != nil {
			return err
		}
	} else if env.node.mirror.Any() {
		command = "donate"
		noteUncappedMirror(env)
	}
	invite, err := env.invite()
	if err == nil && env.join != "" {
		invite, err = vetInvite(cmd.Context(), env)
	}
	if err != nil {
		return err
	}
	if _, err := volunteer.EndLingering(cmd.Context(), env.dir); err != nil {
		return err
	}
	earlier, hadService := installedService(env, "donate", "serve")
	if _, running := env.findRunning(cmd.Context()); running && !hadService {
		return fmt.Errorf("the data folder %s is %w; stop that one first", env.dir, node.ErrInUse)
	}
	earlier = earlier.AsInstalled()
	mustHandOver, err := needsOwner(env, serviceFor(env, command))
	if err != nil && !asRoot {
		return err
	}

	// The settings are saved in the file, because the service will see neither this command line nor these environment
	// variables. That comes first, so that a full disk leaves the earlier service running.
	earlierSettings, _ := os.ReadFile(env.configPath) // A missing file is the same as an empty one.
	if err := settings.Save(env.configPath, settings.Given(cmd.LocalNonPersistentFlags())); err != nil {
		return err
	}
	earlierInvite, neverJoined := joined.Default(string(env.dir))
	if env.join != "" {
		if err := saveJoined(env, invite, []string{env.configPath}); err != nil {
			return err
		}
	}
	service := serviceFor(env, command)
	if asRoot {
		service.User = ""
	}
	caveat, err := replaceService(cmd.Context(), env, func() (_ autostart.Service, err error) {
		if mustHandOver && !asRoot {
			service, err = handOverFolder(env, command)
		} else if service.User != "" {
			err = prepareWeights(env, service.User)
		}
		return service, err
	})
	if err != nil {
		undoErr := durable.WriteFile(env.configPath, earlierSettings, 0o600)
		if env.join != "" && neverJoined == nil {
			undoErr = errors.Join(undoErr, joined.Join(string(env.dir), earlierInvite))
		}
		if hadService && !earlier.Installed() {
			_, installErr := earlier.Install()
			undoErr = errors.Join(undoErr, installErr)
		}
		return errors.Join(fmt.Errorf("the service was not installed: %w", err), undoErr)
	}
	record, _ := json.Marshal(service) // Strings can always be encoded.
	// Without the record, the service is still found by the data folder's path.
	_ = durable.WriteFile(env.dir.ServiceFile(), record, 0o600)
	if autostart.Confinable() {
		_ = os.Lchown(env.dir.ServiceFile(), 0, 0) // See recordedService.
	}
	env.note("The service %s now runs `kestrel %s`. `kestrel config` shows how it is doing.", service.Name, command)
	if service.User != "" {
		env.note("It runs as the user %s, and cannot see the files in any home folder, even imported ones. Restart it after you install llama.cpp.", service.User)
	}
	if caveat != "" {
		env.note("%s", caveat)
	}
	return nil
}

// replaceService installs a service in place of the data folder's earlier one, and removes it again if it exits at once.
// It calls prepare for the new service once nothing runs on the folder.
func replaceService(ctx context.Context, env *environment, prepare func() (autostart.Service, error)) (caveat string, err error) {
	if err := uninstallService(env); err != nil && !errors.Is(err, autostart.ErrNotInstalled) {
		return "", err
	}
	if _, running := env.findRunning(ctx); running {
		return "", fmt.Errorf("the data folder %s is %w; stop that one first", env.dir, node.ErrInUse)
	}
	service, err := prepare()
	if err != nil {
		return "", err
	}
	if caveat, err = service.Install(); err != nil {
		return "", err
	}
	// A service that is still running after this long is taken to be starting slowly, as a donor with a large disk does.
	const startWait = 5 * time.Second
	for deadline := time.Now().Add(startWait); time.Now().Before(deadline) && ctxtime.Sleep(ctx, 200*time.Millisecond); {
		if _, answers := env.findRunning(ctx); answers {
			return caveat, nil
		}
	}
	if service.Running() {
		return caveat, nil
	}
	advice := fmt.Sprintf("run `kestrel %s` with the same flags to see why", service.Args[0])
	if service.User != "" {
		advice = fmt.Sprintf("the user %s must be able to run this program and to use its files; `journalctl -u %s` says more", service.User, service.Name)
	}
	return "", errors.Join(errors.New("it exited at once; "+advice), service.Uninstall())
}

// installedService returns the service that runs one of some commands on the data folder, by whichever path it was named.
func installedService(env *environment, commands ...string) (autostart.Service, bool) {
	if recorded, found := recordedService(env); found && slices.Contains(commands, recorded.Args[0]) {
		return recorded, true
	}
	for _, command := range commands {
		service := serviceFor(env, command)
		resolved, _ := filepath.EvalSymlinks(service.Writable[0])
		for _, name := range []string{service.Name, autostart.NameFor(command, resolved)} {
			if service.Name = name; service.Installed() {
				return service, true
			}
		}
	}
	return autostart.Service{}, false
}

// recordedService returns the service that was last installed for the data folder, if the system still has it.
func recordedService(env *environment) (recorded autostart.Service, found bool) {
	record, _ := os.ReadFile(env.dir.ServiceFile()) // Earlier versions left no record.
	isRecorded := json.Unmarshal(record, &recorded) == nil && len(recorded.Args) > 0 && len(recorded.Writable) > 0
	// Root may install what the record says, so it takes none that the service's user could have written.
	if autostart.Confinable() && autostart.OwnerOf(env.dir.ServiceFile()) != "" {
		return autostart.Service{}, false
	}
	// A copy of a data folder has the record too, but not the service.
	return recorded, isRecorded && durable.SameFile(recorded.Writable[0], string(env.dir)) && recorded.Installed()
}

func uninstallService(env *environment) error {
	service, found := installedService(env, "donate", "serve")
	if !found {
		return autostart.ErrNotInstalled
	}
	return service.Uninstall()
}

// stopDonatingAtBoot removes the service that runs a donor on the data folder. A packaged unit is not Kestrel's to remove,
// so it also leaves a mark that keeps such a unit's donor from starting.
func stopDonatingAtBoot(env *environment) error {
	// An empty file fits on a full disk. On one that cannot be written at all, no donor stores anything either.
	_ = os.WriteFile(env.dir.LeftFile(), nil, 0o600)
	if service, found := installedService(env, "donate"); found {
		return service.Uninstall()
	}
	return nil
}
