package node

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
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
	return makeKey(keySaver(dir))
}

// keySaver returns what replaces the key of the node in dir. If that fails, any earlier key's file is as it was.
func keySaver(dir string) func(text []byte) error {
	return func(text []byte) error {
		return durable.WriteSecret(filepath.Join(dir, KeyFile), text, rand.Text()+".key")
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

// ReadKey returns the key of the node in dir.
func ReadKey(dir string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, KeyFile)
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
// gets a new key. A seed or a tracker fails instead, because the catalogue lists it by its key.
func keyFor(role wire.Role, dir string, log *slog.Logger) (ed25519.PrivateKey, error) {
	key, err := readOrMakeKey(dir)
	if role != wire.Chatter && role != wire.Donor {
		return key, err
	}
	if gone, isGone := errors.AsType[*durable.SecretGoneError](err); isGone {
		log.Warn("this node's key is not on this machine, so the node has another identity until it starts with that file in place", "key", gone.Path)
		return makeKey(gone.Substitute)
	}
	if errors.Is(err, errDamagedKey) {
		log.Warn("this node's key is damaged, so the node has a new identity", "key", filepath.Join(dir, KeyFile))
		return makeKey(keySaver(dir))
	}
	return key, err
}
