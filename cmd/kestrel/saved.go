package main

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
)

// anyKey accepts every key of a settings file, which suits a file that was checked when the command started.
func anyKey(string) bool { return true }

// rereadSettings takes up the settings that have been saved since the command began. Until a command has locked the data
// folder, kestrel config and kestrel pause cannot find it, and so only save their change.
func (env *environment) rereadSettings() error {
	saved, _ := blankSettings()
	if err := env.readSaved(saved, anyKey); err != nil {
		return err
	}
	now := settings.Given(saved)
	flags := env.cmd.Flags()
	var errs []error
	saved.VisitAll(func(f *pflag.Flag) {
		flag := flags.Lookup(f.Name)
		value := now[f.Name]
		_, outranked := env.given[f.Name]
		if !settings.IsSetting(flag) || outranked || value == env.savedAtStart[f.Name] {
			return
		}
		// A donor must have a size, and an address or a key stays as it was checked.
		if value == "" && (f.Name == "disk" || f.Value.Type() == "string") {
			return
		}
		errs = append(errs, settings.Change(flags, flag, value))
	})
	env.savedAtStart = now
	return errors.Join(errs...)
}

// nextSettings returns the settings that a volunteer's command would start with now, and the limits among them.
func (env *environment) nextSettings() (map[string]string, limits.Limits, error) {
	flags, next := blankSettings()
	err := errors.Join(settings.FromEnvironment(flags), env.readSaved(flags, anyKey), settings.FromFile(flags, env.defaultsPath, anyKey))
	return settings.Given(flags), next.node.limits, err
}

// stopReason says why some limits allow this machine no traffic now, or returns "" if they allow it.
func (env *environment) stopReason(l limits.Limits) string {
	// If the count of traffic cannot be read, the limits that do not depend on it still hold.
	traffic, _ := limits.ReadStatus(env.dir.TrafficFile(), l, env.dir.OtherTrafficFiles(env.dir.TrafficFile())...)
	return traffic.Paused
}

// checkOnline refuses an operator's command while offline is set. Such a command does not go on without the network,
// because it asks the trackers whether this folder has missed a change.
func (env *environment) checkOnline() error {
	// Another setting that is wrong is no concern of this command.
	if _, l, _ := env.nextSettings(); l.Offline {
		return fmt.Errorf("this machine is set to be offline, and `%s` needs the network; run `kestrel config --unset offline`, "+
			"or set KESTREL_OFFLINE=false for this command", env.cmd.CommandPath())
	}
	return nil
}
