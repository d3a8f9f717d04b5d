package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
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
	return makeKey(dir)
}

// makeKey gives the node in dir a new key. If that fails, any earlier key's file is as it was.
func makeKey(dir string) (ed25519.PrivateKey, error) {
	key := catalog.NewSigner()
	text, err := key.PEM()
	if err != nil {
		return nil, err
	}
	if err := durable.WriteSecret(filepath.Join(dir, KeyFile), text, rand.Text()+".key"); err != nil {
		return nil, fmt.Errorf("saving this node's key: %w", err)
	}
	return key.Private(), nil
}

var errDamagedKey = errors.New("the key is damaged")

// ReadKey returns the key of the node in dir.
func ReadKey(dir string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, KeyFile)
	text, err := durable.ReadSecret(path)
	if err != nil && !errors.Is(err, durable.ErrSecretGone) {
		return nil, err
	}
	if key, err := catalog.ParseSigner(text); err == nil {
		return key.Private(), nil
	}
	return nil, fmt.Errorf("cannot read this node's key from %s: %w; restore the file, or delete it to get a new identity", path, errDamagedKey)
}

// keyFor returns the key of the node in dir, which the caller must have locked. A volunteer whose key file is damaged
// gets a new key. A seed or a tracker fails instead, because the catalogue lists it by its key.
func keyFor(role wire.Role, dir string) (ed25519.PrivateKey, error) {
	key, err := readOrMakeKey(dir)
	isVolunteer := role == wire.Chatter || role == wire.Donor
	if errors.Is(err, errDamagedKey) && isVolunteer {
		return makeKey(dir)
	}
	return key, err
}
