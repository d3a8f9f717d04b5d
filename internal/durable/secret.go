package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// keptElsewhere begins a file that has only the path of a secret.
const keptElsewhere = "This drive cannot keep a secret from other users, so this one is in "

// ErrSecretGone means that a secret was kept among the settings of another user or another machine, or has been deleted there.
var ErrSecretGone = errors.New("the secret that this file points to is gone")

// WriteSecret is like WriteFile, for what only its owner may read. If the drive cannot see to that, the secret goes among the user's
// own settings under spareName, and the file at path only points to it.
func WriteSecret(path string, secret []byte, spareName string) error {
	if !IsExposed(filepath.Dir(path)) {
		return WriteFile(path, secret, 0o600)
	}
	settings, err := os.UserConfigDir()
	spare := filepath.Join(settings, "kestrel", "secrets", spareName)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(spare), 0o700)
	}
	if err == nil && IsExposed(filepath.Dir(spare)) {
		err = fmt.Errorf("they could read %s too", spare)
	}
	if err == nil {
		err = WriteFile(spare, secret, 0o600)
	}
	if err != nil {
		return fmt.Errorf("other users could read %s, and it cannot be saved elsewhere: %w", path, err)
	}
	return WriteFile(path, []byte(keptElsewhere+spare+"\n"), 0o600)
}

// ReadSecret reads what WriteSecret has written.
func ReadSecret(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	spare, isElsewhere := bytes.CutPrefix(text, []byte(keptElsewhere))
	if err != nil || !isElsewhere {
		return text, err
	}
	text, err = os.ReadFile(string(bytes.TrimSpace(spare)))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil, ErrSecretGone
	}
	return text, err
}
