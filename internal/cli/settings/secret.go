package settings

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// keySetting is the setting that other users must not read. On a drive that cannot keep them out, it is saved as a
// durable secret beside the file, whose line for it has a list of the one word keptApart. No program can take a list for the key itself.
const (
	keySetting = "api-key"
	keptApart  = "kept apart"
)

func secretPath(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return path + "." + keySetting
}

// saveApart saves the key for the file at path as a secret, and returns what that file has in its place.
func saveApart(path, key string) (standIn []any, _ error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	spareName := fmt.Sprintf("%s-%.8x", keySetting, sha256.Sum256([]byte(absolute)))
	return []any{keptApart}, durable.WriteSecret(secretPath(path), []byte(key), spareName)
}

// forgetApart deletes the pointer to a key that has been saved apart, if there is one.
func forgetApart(path string) error {
	if err := os.Remove(secretPath(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// resolved returns the value that the file at path gives a setting, given what it has in that setting's line.
func resolved(path, name string, value any) (any, error) {
	if list, _ := value.([]any); name != keySetting || len(list) != 1 || list[0] != keptApart {
		return value, nil
	}
	key, err := durable.ReadSecret(secretPath(path))
	if err != nil {
		return nil, fmt.Errorf("the saved %s cannot be read: %w; save it again with `kestrel config %[1]s KEY`", name, err)
	}
	return string(key), nil
}

// HideKey saves the key apart, if the file at path has it where other users can read it. It reports whether that was so.
func HideKey(path string) (wasExposed bool, _ error) {
	values, _ := decode(path) // A bad file is reported when it is read.
	key, isPlain := values[keySetting].(string)
	if !isPlain || key == "" || !durable.IsExposed(filepath.Dir(secretPath(path))) {
		return false, nil
	}
	return true, Save(path, map[string]string{keySetting: key})
}
