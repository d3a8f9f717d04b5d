// Package settings fills in a command's flags from the environment and from a configuration file.
//
// A setting has one name. The flag --max-upload is the variable KESTREL_MAX_UPLOAD and the key max-upload,
// and they take precedence in that order.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"
)

// FileName is the configuration file's name in the data folder.
const FileName = "config.toml"

// annotation marks the flags that are settings, which can be saved. Other flags, such as --json, apply only to one run of a
// command.
const annotation = "setting"

// Declare marks the named flags as settings, so that environment variables and the configuration file can set them.
func Declare(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		flag.Annotations = map[string][]string{annotation: nil}
		flag.Value = &written{Value: flag.Value}
	}
}

// written wraps a flag's value, and remembers the exact text that it was set to. The value's own String would round a size.
type written struct {
	pflag.Value
	text string
}

func (w *written) Set(text string) error {
	err := w.Value.Set(text)
	if err == nil {
		w.text = text
	}
	if _, unexplained := err.(*strconv.NumError); unexplained { //nolint:errorlint // A flag that wraps the error has explained it.
		return fmt.Errorf("%q is not %s", text, describeType(w.Type()))
	}
	return err
}

// describeType says which values a flag of one of pflag's own types takes. Their errors are strconv's, which mean little to a user.
func describeType(name string) string {
	switch name {
	case "bool":
		return "true or false"
	case "uint8":
		return "a whole number from 0 to 255"
	case "uint16":
		return "a whole number from 0 to 65535"
	case "uint32":
		return "a whole number from 0 to 4294967295"
	}
	return "a number that this setting can have"
}

// Given returns the settings that have been given a value, and each value as it was written.
func Given(flags *pflag.FlagSet) map[string]string {
	given := make(map[string]string)
	flags.VisitAll(func(flag *pflag.Flag) {
		if w, ok := flag.Value.(*written); ok && flag.Changed {
			given[flag.Name] = w.text
		}
	})
	return given
}

// IsSetting reports whether a flag, which may be nil, was declared a setting.
func IsSetting(flag *pflag.Flag) bool {
	if flag == nil {
		return false
	}
	_, ok := flag.Annotations[annotation]
	return ok
}

const variablePrefix = "KESTREL_"

// Variable returns the environment variable that stands for a setting.
func Variable(name string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// NameOf returns the name of the setting that an environment variable stands for, or "" if the variable does not start with
// KESTREL_.
func NameOf(variable string) string {
	name, ours := strings.CutPrefix(variable, variablePrefix)
	if !ours {
		return ""
	}
	return strings.ToLower(strings.ReplaceAll(name, "_", "-"))
}

// FromEnvironment gives each setting that is still unset the value of its variable.
func FromEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := Variable(flag.Name)
		unset := IsSetting(flag) && !flag.Changed
		if value := os.Getenv(variable); value != "" && unset {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	return cmp.Or(errs...) // Only the first error is returned.
}

// FromFile gives each setting that is still unset its value in the file at path, if that file exists. All commands share the
// file, so it may have keys that flags lacks. A key is an error only if known returns false for it. A bad key does not keep
// the others from being set.
func FromFile(flags *pflag.FlagSet, path string, known func(key string) bool) error {
	values, err := decode(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var errs []error
	for _, key := range slices.Sorted(maps.Keys(values)) {
		value, err := resolved(path, key, values[key])
		_, isList := value.([]any)
		switch flag := flags.Lookup(key); {
		case !known(key):
			errs = append(errs, fmt.Errorf("%s: there is no setting %q", path, key))
		case !IsSetting(flag) || flag.Changed:
		case err != nil && !flags.Parsed():
			// These flags are no command's own, and only show what is saved. Only a command that would use the key needs it.
		case err != nil:
			errs = append(errs, fmt.Errorf("%s: %w", path, err))
		case isList:
			errs = append(errs, fmt.Errorf("%s: %s takes one value, not a list", path, key))
		default:
			if err := flags.Set(key, fmt.Sprint(value)); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", path, err))
			}
		}
	}
	return errors.Join(errs...)
}

// Saved returns the value that the file at path has for a setting. It returns "" if there is none, or if the file cannot be read.
func Saved(path, name string) string {
	values, err := decode(path)
	if err != nil || values[name] == nil {
		return ""
	}
	// A key that cannot be read is still set, so that it can be unset.
	if value, err := resolved(path, name, values[name]); err == nil {
		return fmt.Sprint(value)
	}
	return keptApart
}

func decode(path string) (values map[string]any, _ error) {
	_, err := toml.DecodeFile(path, &values)
	return values, err
}

// Change gives one of a running command's flags a new value. An empty value means the one that the command would start with
// if none were saved: that in the file of --defaults, or else the flag's own default.
func Change(flags *pflag.FlagSet, flag *pflag.Flag, value string) error {
	if path, _ := flags.GetString("defaults"); value == "" && path != "" {
		var defaults map[string]any
		if _, err := toml.DecodeFile(path, &defaults); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if given, ok := defaults[flag.Name]; ok {
			value = fmt.Sprint(given)
		}
	}
	flag.Changed = value != ""
	if value == "" && flag.Name != "quiet-hours" {
		value = cmp.Or(flag.DefValue, "0")
	}
	return flag.Value.Set(value)
}

// DefaultDataDir returns where this platform keeps a program's large files, or "" if the user has no home.
func DefaultDataDir() string {
	home, err := os.UserHomeDir()
	switch {
	case runtime.GOOS == "windows" && os.Getenv("LocalAppData") != "":
		return filepath.Join(os.Getenv("LocalAppData"), "Kestrel")
	case os.Getenv("XDG_DATA_HOME") != "":
		return filepath.Join(os.Getenv("XDG_DATA_HOME"), "kestrel")
	case err != nil:
		return ""
	case runtime.GOOS == "darwin":
		return filepath.Join(home, "Library", "Application Support", "Kestrel")
	default:
		return filepath.Join(home, ".local", "share", "kestrel")
	}
}
