package tracker

import (
	"bytes"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// minPatchedBytes is the length from which a catalogue is sent as a patch, where that is possible. A shorter one, with the
// State that follows it, is a small write, which does not wait for the uplink behind other peers' manifests.
const minPatchedBytes = smallWriteBytes * 3 / 4

// An edition is the tracker's catalogue in the forms in which it is sent. Every change goes to every peer, so a ban would
// take long to spread if a long catalogue were always sent whole.
type edition struct {
	envelope []byte
	hash     manifest.Hash
	// packed is the envelope as catalog.Pack returns it.
	packed []byte
	// patch turns the previous catalogue into this one. It is nil if it would save little.
	patch []byte
	// previous is the hash of that catalogue's envelope.
	previous manifest.Hash
}

// update makes e the edition of an envelope.
func (e *edition) update(envelope []byte) {
	if bytes.Equal(envelope, e.envelope) {
		return
	}
	next := edition{envelope: envelope, hash: manifest.Sum(envelope), packed: catalog.Pack(envelope), previous: e.hash}
	if len(envelope) >= minPatchedBytes {
		if patch := catalog.Diff(e.envelope, envelope); len(patch) <= min(len(envelope)/2, batchBytes) {
			next.patch = patch
		}
	}
	*e = next
}

// patches reports whether there is a patch for a session whose last catalogue had the hash base.
func (e *edition) patches(base manifest.Hash) bool { return e.patch != nil && base == e.previous }

// messageFor returns the message that brings the catalogue to a session whose last one had the hash base.
func (e *edition) messageFor(base manifest.Hash, compact bool) *wire.Catalog {
	switch {
	case e.patches(base):
		return &wire.Catalog{Patch: e.patch}
	case compact && e.packed != nil:
		return &wire.Catalog{Packed: e.packed}
	}
	return &wire.Catalog{Envelope: e.envelope}
}
