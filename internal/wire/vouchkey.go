package wire

import "crypto/sha256"

// VouchKey returns the key that a catalogue lists for a donor who is enrolled by its id. Nobody has its private half. The id itself
// would not do, because whoever has the private half of a listed key can use that as an invite. The two begin alike, so they print alike.
func (id PeerID) VouchKey() [32]byte {
	const printedBytes = 8
	key := sha256.Sum256(append([]byte("kestrel vouched donor 1\x00"), id[:]...))
	copy(key[:], id[:printedBytes])
	return key
}
