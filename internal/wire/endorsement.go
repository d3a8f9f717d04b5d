package wire

import (
	"crypto/ed25519"
	"slices"
)

// A catalogue cannot list every invite of a large swarm, since each newcomer downloads it. So it lists one key for a whole batch,
// which endorses each ticket of that batch. The ticket's holder shows the endorsement in every handshake.
//
// An endorsed ticket goes by half of its own key, followed by half of the batch's. That name still fits wherever a ticket's key does,
// and says which entry of the catalogue stands for it.

// EndorsementBytes is the length of an endorsement, which is the batch's public key and then its signature.
const EndorsementBytes = ed25519.PublicKeySize + ed25519.SignatureSize

const (
	endorsementContext = "kestrel endorsed invite\x00"
	halfKeyBytes       = ed25519.PublicKeySize / 2
)

// Endorse returns a batch's endorsement of a ticket's public key.
func Endorse(batch ed25519.PrivateKey, ticket [32]byte) []byte {
	return slices.Concat(batch[ed25519.SeedSize:], ed25519.Sign(batch, append([]byte(endorsementContext), ticket[:]...)))
}

// Endorses reports whether an endorsement is a genuine one of a ticket's public key.
func Endorses(endorsement []byte, ticket [32]byte) bool {
	return len(endorsement) == EndorsementBytes &&
		ed25519.Verify(endorsement[:ed25519.PublicKeySize], append([]byte(endorsementContext), ticket[:]...), endorsement[ed25519.PublicKeySize:])
}

// EndorsedName returns the name by which an endorsed ticket goes. It does not check the endorsement.
func EndorsedName(ticket [32]byte, endorsement []byte) [32]byte {
	copy(ticket[halfKeyBytes:], endorsement)
	return ticket
}

// BatchOf returns the entry under which a catalogue lists the batch of an endorsed ticket. For any other ticket, no catalogue has it.
func BatchOf(name [32]byte) (entry [32]byte) {
	copy(entry[:], name[halfKeyBytes:])
	return entry
}
