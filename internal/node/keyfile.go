package node

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// readOrMakeKey returns the key of the node in dir, and creates one if there is none. The caller must have locked dir.
func readOrMakeKey(dir string) (ed25519.PrivateKey, error) {
	if key, err := ReadKey(dir); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	return makeKey(keySaver(filepath.Join(dir, KeyFile)))
}

// keySaver returns what replaces the key at path. If that fails, any earlier key's file is as it was.
func keySaver(path string) func(text []byte) error {
	return func(text []byte) error {
		return durable.WriteSecret(path, text, rand.Text()+".key")
	}
}

func makeKey(save func(text []byte) error) (ed25519.PrivateKey, error) {
	key := catalog.NewSigner()
	text, err := key.PEM()
	if err != nil {
		return nil, err
	}
	if err := save(text); err != nil {
		return nil, fmt.Errorf("saving this node's key: %w", err)
	}
	return key.Private(), nil
}

var errDamagedKey = errors.New("the key is damaged")

// ReadKey returns the key of the node in dir, or else the substitute that a volunteer has for a damaged one.
func ReadKey(dir string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, KeyFile)
	key, err := readKeyFile(path)
	if errors.Is(err, errDamagedKey) {
		key, err = readKeyFile(path) // The fault may have been in the reading.
	}
	if errors.Is(err, errDamagedKey) {
		if substitute, err := readKeyFile(filepath.Join(dir, substituteKeyFile)); err == nil {
			return substitute, nil
		}
	}
	return key, err
}

func readKeyFile(path string) (ed25519.PrivateKey, error) {
	text, err := durable.ReadSecret(path)
	if _, isGone := errors.AsType[*durable.SecretGoneError](err); err != nil && !isGone {
		return nil, err
	}
	if key, err := catalog.ParseSigner(text); err == nil {
		return key.Private(), nil
	}
	return nil, fmt.Errorf("cannot read this node's key from %s: %w; restore the file, or delete it to get a new identity", path, cmp.Or(err, errDamagedKey))
}

// keyFor returns the key of the node in dir, which the caller must have locked. A volunteer whose key is damaged or gone
// gets a substitute, and the file is left as it is, since it may yet read right. A seed or a tracker fails instead, because the catalogue lists it by its key.
func keyFor(role wire.Role, dir string, log *slog.Logger) (ed25519.PrivateKey, error) {
	if role != wire.Chatter && role != wire.Donor {
		return readOrMakeKey(dir)
	}
	hideKey(filepath.Join(dir, KeyFile), log)
	key, err := readOrMakeKey(dir)
	if gone, isGone := errors.AsType[*durable.SecretGoneError](err); isGone {
		log.Warn("this node's key is not on this machine, so the node has another identity until it starts with that file in place", "key", gone.Path)
		return makeKey(gone.Substitute)
	}
	if errors.Is(err, errDamagedKey) {
		log.Warn("this node's key is damaged, so the node has another identity until it starts with that file restored", "key", filepath.Join(dir, KeyFile))
		return makeKey(keySaver(filepath.Join(dir, substituteKeyFile)))
	}
	return key, err
}

// hideKey moves a volunteer's key among the user's own settings, if other users can read it where it is. An earlier build may have put it there, or
// its folder may have been copied to such a drive. A seed's or a tracker's stays, since the swarm could not start from that folder without it.
func hideKey(path string, log *slog.Logger) {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&0o044 == 0 {
		return
	}
	text, _ := os.ReadFile(path) // A file that cannot be read has no key to move.
	again, _ := os.ReadFile(path)
	if _, err := catalog.ParseSigner(text); err != nil || !bytes.Equal(text, again) || !durable.IsExposed(filepath.Dir(path)) {
		return
	}
	if err := keySaver(path)(text); err != nil {
		log.Warn("other users of this machine can read this node's key, and it cannot be moved", "error", err)
		return
	}
	secrets, _ := durable.SecretsDir() // The key has just been saved there.
	log.Warn("other users of this machine could read this node's key, so it has been moved among your own settings, which you must keep with the data folder; "+
		"if somebody may have copied it, delete this file to get a new identity", "key", path, "settings", secrets)
}
