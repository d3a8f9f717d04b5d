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

// A SecretGoneError means that a secret was kept among the settings of another user or another machine, or has been deleted there.
type SecretGoneError struct{ Path string }

func (e *SecretGoneError) Error() string { return e.Path + " is not there" }

// SecretsDir returns the folder, among the user's own settings, for the secrets that their drives cannot keep.
func SecretsDir() (string, error) {
	settings, err := os.UserConfigDir()
	return filepath.Join(settings, "kestrel", "secrets"), err
}

// WriteSecret is like WriteFile, for what only its owner may read. If the drive cannot see to that, the secret goes in SecretsDir
// under spareName, and the file at path only points to it.
func WriteSecret(path string, secret []byte, spareName string) error {
	if !IsExposed(filepath.Dir(path)) {
		return WriteFile(path, secret, 0o600)
	}
	spare, err := writeSpare(spareName, secret)
	if err != nil {
		return fmt.Errorf("other users could read %s, and it cannot be saved elsewhere: %w", path, err)
	}
	return WriteFile(path, []byte(keptElsewhere+spare+"\n"), 0o600)
}

// Substitute saves a secret for ReadSecret to return while the one that is gone stays so. That one may only be out of reach, on
// another machine or in a home folder that is not mounted, so the file that points to it is left as it is.
func (e *SecretGoneError) Substitute(secret []byte) error {
	if _, err := writeSpare(filepath.Base(e.Path), secret); err != nil {
		return fmt.Errorf("%w, and another cannot be saved elsewhere: %w", e, err)
	}
	return nil
}

func writeSpare(name string, secret []byte) (path string, _ error) {
	dir, err := SecretsDir()
	path = filepath.Join(dir, name)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err == nil && IsExposed(dir) {
		err = fmt.Errorf("other users could read %s", path)
	}
	if err == nil {
		err = WriteFile(path, secret, 0o600)
	}
	return path, err
}

// ReadSecret reads what WriteSecret has written, or else its substitute.
func ReadSecret(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	pointer, isElsewhere := bytes.CutPrefix(text, []byte(keptElsewhere))
	if err != nil || !isElsewhere {
		return text, err
	}
	spare := string(bytes.TrimSpace(pointer))
	text, err = os.ReadFile(spare)
	if dir, dirErr := SecretsDir(); errors.Is(err, fs.ErrNotExist) && dirErr == nil {
		text, err = os.ReadFile(filepath.Join(dir, filepath.Base(spare)))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, &SecretGoneError{spare}
	case err != nil:
		return nil, fmt.Errorf("%s points to a secret that cannot be read: %w; run Kestrel as the user who owns that, or give it to this one", path, err)
	}
	return text, nil
}
