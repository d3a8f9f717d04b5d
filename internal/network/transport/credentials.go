package transport

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A node's certificate has one extension with the fields below, so that both ends know
// them when the handshake ends, without another round trip:
//
//	2 bytes   the version of the protocol that it speaks
//	2 bytes   the oldest version that it can work with
//	32 bytes  with a named invite, the public half of its ticket
//	64 bytes  the ticket's signature of the node's id, so that the secret is never shown
//	96 bytes  for an invite in a batch, its endorsement (see wire.Endorse)
//
// Version 1 had no such extension.
const (
	versionsBytes = 4
	passBytes     = ed25519.PublicKeySize + ed25519.SignatureSize
	passContext   = "kestrel invite pass\x00"
)

// extensionID returns the OID of the certificate extension, which is in the range reserved for experiments.
func extensionID() asn1.ObjectIdentifier { return asn1.ObjectIdentifier{1, 3, 6, 1, 3, 4100} }

// Ticket is the public key of a named invite. It is zero for the public invite.
type Ticket [ed25519.PublicKeySize]byte

// credentials is what a peer has proved in a handshake.
type credentials struct {
	id     wire.PeerID
	ticket Ticket
	// version is that of the protocol which it speaks.
	version int
}

// VersionError reports a peer whose protocol is too old for this node, or too new.
type VersionError struct{ Speaks, Oldest int }

func (e *VersionError) Error() string {
	if e.Speaks < wire.OldestVersion {
		return fmt.Sprintf("the other machine's kestrel is too old: it speaks version %d of the protocol, and this one needs %d or later; its owner must upgrade",
			e.Speaks, wire.OldestVersion)
	}
	return fmt.Sprintf("this kestrel is too old: it speaks version %d of the protocol, and the other needs %d or later; upgrade kestrel on this machine",
		wire.Version, e.Oldest)
}

// extensionFor returns the extension for a node's certificate. The ticket and its endorsement may be nil.
func extensionFor(id wire.PeerID, ticket ed25519.PrivateKey, endorsement []byte) pkix.Extension {
	value := binary.BigEndian.AppendUint16(nil, wire.Version)
	value = binary.BigEndian.AppendUint16(value, wire.OldestVersion)
	if ticket != nil {
		value = slices.Concat(value, ticket[ed25519.SeedSize:], ed25519.Sign(ticket, passFor(id)), endorsement)
	}
	return pkix.Extension{Id: extensionID(), Value: value}
}

func passFor(id wire.PeerID) []byte { return append([]byte(passContext), id[:]...) }

// certified returns the peer's id and invite from its certificate. It fails if the peer's
// protocol version is incompatible, or its invite is not its own.
func certified(chain []*x509.Certificate) (credentials, error) {
	if len(chain) != 1 {
		return credentials{}, errors.New("the peer did not show exactly one certificate")
	}
	if len(chain[0].Raw) > maxCertificateBytes {
		return credentials{}, errLongHandshake
	}
	key, ok := chain[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return credentials{}, errors.New("the peer did not show an Ed25519 key")
	}
	c := credentials{id: wire.PeerID(key)}

	i := slices.IndexFunc(chain[0].Extensions, func(e pkix.Extension) bool { return e.Id.Equal(extensionID()) })
	if i < 0 || len(chain[0].Extensions[i].Value) < versionsBytes {
		return c, &VersionError{Speaks: 1, Oldest: 1}
	}
	value := chain[0].Extensions[i].Value
	speaks := int(binary.BigEndian.Uint16(value))
	oldest := int(binary.BigEndian.Uint16(value[2:]))
	if speaks < wire.OldestVersion || oldest > wire.Version {
		return c, &VersionError{speaks, oldest}
	}
	c.version = speaks

	if pass := value[versionsBytes:]; len(pass) >= passBytes {
		c.ticket = Ticket(pass)
		if !ed25519.Verify(c.ticket[:], passFor(c.id), pass[len(c.ticket):passBytes]) {
			return c, errors.New("the peer's certificate names an invite, but does not prove that the peer holds that invite")
		}
		if endorsement := pass[passBytes:]; len(endorsement) >= wire.EndorsementBytes {
			if !wire.Endorses(endorsement[:wire.EndorsementBytes], c.ticket) {
				return c, errors.New("the peer's certificate says that its invite is one of a batch, but that batch has not endorsed it")
			}
			c.ticket = wire.EndorsedName(c.ticket, endorsement)
		}
	}
	return c, nil
}
