package lan

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// purpose is mixed into the key and the signature of an announcement, so that neither is of use for anything else.
const purpose = "kestrel LAN announcement 1\x00"

// A kind says why an announcement was sent.
type kind uint8

const (
	// notice tells that the sender is there, and wants no answer.
	notice kind = iota
	// query is sent to the whole link, and asks every member for a notice.
	query
	// directQuery is sent to one host that the user has named, and may have crossed a router.
	directQuery
)

// An announcement is the only message of this package. It has a fixed size, so an answer is never larger than its question.
type announcement struct {
	Kind kind
	ID   wire.PeerID
	Role wire.Role
	// Port is where the sender accepts connections, or zero if it does not want to be dialled.
	Port uint16
	// From is the address that the announcement was sent from. It is never dialled. It only shows up a copy that
	// somebody else has sent again.
	From [16]byte
}

func (a announcement) from() netip.Addr { return netip.AddrFrom16(a.From).Unmap() }

// A sealer turns announcements into datagrams that look random to anybody who lacks the swarm's invite, and back.
// Inside, each is signed, so that one member cannot speak for another.
type sealer struct {
	aead cipher.AEAD
	key  ed25519.PrivateKey
}

func newSealer(swarm [32]byte, key ed25519.PrivateKey) sealer {
	secret := sha256.Sum256(append([]byte(purpose), swarm[:]...))
	aead, _ := chacha20poly1305.NewX(secret[:]) // NewX fails only for a key of another size.
	return sealer{aead: aead, key: key}
}

func (s sealer) seal(a announcement) []byte {
	body, _ := binary.Append(nil, binary.BigEndian, a) // Append fails only for a type that has no fixed size.
	signature := ed25519.Sign(s.key, append([]byte(purpose), body...))
	nonce := make([]byte, s.aead.NonceSize())
	rand.Read(nonce)
	return s.aead.Seal(nonce, nonce, slices.Concat(body, signature), nil)
}

func (s sealer) sealedBytes() int {
	return s.aead.NonceSize() + binary.Size(announcement{}) + ed25519.SignatureSize + s.aead.Overhead()
}

// open returns the announcement in a datagram, or false if that does not come from a member of this swarm.
func (s sealer) open(datagram []byte) (a announcement, ok bool) {
	if len(datagram) != s.sealedBytes() {
		return a, false
	}
	nonceBytes := s.aead.NonceSize()
	plain, err := s.aead.Open(nil, datagram[:nonceBytes], datagram[nonceBytes:], nil)
	if err != nil {
		return a, false
	}
	n, err := binary.Decode(plain, binary.BigEndian, &a)
	wellFormed := err == nil && a.Kind <= directQuery && a.Role <= wire.Seed
	return a, wellFormed && ed25519.Verify(a.ID[:], append([]byte(purpose), plain[:n]...), plain[n:])
}
