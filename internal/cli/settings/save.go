package settings

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// Save writes settings into the configuration file at path. An empty value removes its setting.
// The file's other lines, and so its owner's comments, stay as they are.
func Save(path string, values map[string]string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	// The lock keeps two commands from each writing the file without the other's change.
	durable.CreateEmpty(path + ".lock")
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var lines []string
	for line := range strings.Lines(string(text)) {
		lines = append(lines, strings.TrimSuffix(line, "\n")+"\n")
	}
	written := make(map[string]any)
	for name, value := range values {
		if value != "" {
			written[name] = value
		}
	}
	key, changesKey := values[keySetting]
	isApart := key != "" && durable.IsExposed(filepath.Dir(path))
	if isApart {
		if written[keySetting], err = saveApart(path, key); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		line, err := lineFor(name, written[name])
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(lines, func(old string) bool { return keyOf(old) == name }); i >= 0 {
			lines[i] = line
		} else {
			lines = append(lines, line)
		}
	}

	edited := strings.Join(lines, "")
	var saved map[string]any
	if _, err := toml.Decode(edited, &saved); err != nil {
		return fmt.Errorf("cannot save the setting without breaking %s, so edit that file yourself: %w", path, err)
	}
	for name := range values {
		if !reflect.DeepEqual(saved[name], written[name]) {
			return fmt.Errorf("cannot tell which line of %s sets %s, so edit that file yourself", path, name)
		}
	}
	perm := fs.FileMode(0o600) // Only the owner may read a new file, since it may hold an invite or an API key.
	if info, err := os.Stat(path); err == nil {
		perm = info.Mode().Perm()
	}
	if key != "" {
		perm &^= 0o007
	}
	if err := durable.WriteFile(path, []byte(edited), perm); err != nil || !changesKey || isApart {
		return err
	}
	return forgetApart(path)
}

func lineFor(name string, value any) (string, error) {
	if value == nil {
		return "", nil
	}
	line, err := toml.Marshal(map[string]any{name: value})
	return string(line), err
}

func keyOf(line string) string {
	key, _, _ := strings.Cut(line, "=")
	return strings.Trim(key, "\uFEFF \t\"'") // Some editors begin a file with a byte order mark.
}
