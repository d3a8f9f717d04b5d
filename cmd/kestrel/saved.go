package main

import (
	"errors"
	"slices"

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

// overrides returns, for each setting that outranks a saved one, the flag or the variable that gave it, with its value.
func (env *environment) overrides() map[string]string {
	overrides := make(map[string]string)
	for name, value := range env.given {
		overrides[name] = settings.Variable(name) + "=" + value
		if slices.Contains(env.typedSettings, name) {
			overrides[name] = "--" + name + "=" + value
		}
	}
	return overrides
}

// nextSettings returns the settings that a volunteer's command would start with now, and the limits among them.
func (env *environment) nextSettings() (map[string]string, limits.Limits, error) {
	flags, next := blankSettings()
	err := errors.Join(settings.FromEnvironment(flags), env.readSaved(flags, anyKey), settings.FromFile(flags, env.defaultsPath, anyKey))
	return settings.Given(flags), next.node.limits, err
}
