package publish

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/nacl/box"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// A successor has none of the tickets, so the catalogue carries the tagKey in a box that only the successor's key opens.

// handOverNames sets the draft's SealedTagKey. Whenever that changes, it also tags the invites that an earlier build has made.
func handOverNames(d *draft) {
	d.SealedTagKey = nil
	tags := d.folder.tickets.tagKey()
	if d.Successor == (catalog.Key{}) || d.Appointment != nil || len(tags) == 0 {
		return
	}
	d.SealedTagKey = tags.sealedFor(d.Successor)
	if bytes.Equal(d.SealedTagKey, d.parent.SealedTagKey) {
		return
	}
	for name, key := range d.folder.tickets.all() {
		if !isRenewed(name) {
			d.setNameTag(key, tags.tag(name))
		}
	}
}

// sealedFor returns the same box at each call, or nil if nobody can have that key.
func (k tagKey) sealedFor(successor catalog.Key) []byte {
	recipient, valid := boxKey(successor)
	if !valid {
		return nil
	}
	// No invite's name has a space, so no tag shows these bytes.
	senderKey := bytes.NewReader([]byte(k.sum("box for "+successor.String(), sha256.Size)))
	sealed, _ := box.SealAnonymous(nil, k, recipient, senderKey) // It fails only if it cannot read the sender's key.
	return sealed
}

// openTagKey returns the key that sealedFor has sealed, or an empty one.
func openTagKey(sealed []byte, successor catalog.Signer) tagKey {
	public, valid := boxKey(successor.Key())
	if !valid {
		return nil
	}
	digest := sha512.Sum512(successor.Private()[:ed25519.SeedSize]) // Its first half is the key's scalar; see RFC 8032.
	tags, _ := box.OpenAnonymous(nil, sealed, public, (*[32]byte)(digest[:]))
	return tags
}

// boxKey converts an Ed25519 key to X25519.
func boxKey(key catalog.Key) (_ *[32]byte, valid bool) {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil, false
	}
	return (*[32]byte)(point.BytesMontgomery()), true
}
