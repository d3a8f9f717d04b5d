package catalog

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Key is the public half of a root key, a signing key or an invite's ticket.
type Key [ed25519.PublicKeySize]byte

// String returns the start of the key in hexadecimal, which is enough to tell it from other keys.
func (k Key) String() string { return hex.EncodeToString(k[:8]) }

// MarshalText writes the whole key in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText parses a key that is written in hexadecimal.
func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return fmt.Errorf("a key must have %d hexadecimal digits, but this one has %d", hex.EncodedLen(len(k)), len(text))
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// Signer is the private half of a Key. The zero value means that there is no key.
type Signer struct {
	private ed25519.PrivateKey
	// endorsement is nil, except for the ticket of an invite in a batch.
	endorsement []byte
}

// endorsementBlock is the type of the PEM block that follows an endorsed ticket's key.
const endorsementBlock = "KESTREL ENDORSEMENT"

// NewSigner makes a random key.
func NewSigner() Signer {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return Signer{private: ed25519.NewKeyFromSeed(seed[:])}
}

// ParseSigner parses a private key in the form that Signer.PEM produces.
func ParseSigner(text []byte) (Signer, error) {
	block, rest := pem.Decode(text)
	if block == nil {
		return Signer{}, errors.New("the key is not in PEM form")
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return Signer{}, fmt.Errorf("the key is damaged: %w", err)
	}
	private, ok := key.(ed25519.PrivateKey)
	if !ok {
		return Signer{}, errors.New("the key is not an Ed25519 key")
	}
	if !bytes.Contains(rest, []byte(endorsementBlock)) {
		return Signer{private: private}, nil
	}
	if block, _ = pem.Decode(rest); block == nil || len(block.Bytes) != wire.EndorsementBytes {
		return Signer{}, errors.New("the key's endorsement is damaged")
	}
	return Signer{private, block.Bytes}, nil
}

// PEM returns the private key as PKCS #8 in PEM form, which tools such as OpenSSL can read.
func (s Signer) PEM() ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(s.private)
	if err != nil {
		return nil, err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	if s.endorsement != nil {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: endorsementBlock, Bytes: s.endorsement})...)
	}
	return text, nil
}

// Key returns the signer's public key, or zero if the signer has no key. For an endorsed ticket, it returns the wire.EndorsedName.
func (s Signer) Key() Key {
	if s.private == nil {
		return Key{}
	}
	return wire.EndorsedName(Key(s.private[ed25519.SeedSize:]), s.endorsement)
}

// Private returns the private key, for use in a handshake. It returns nil if the signer has no key.
func (s Signer) Private() ed25519.PrivateKey { return s.private }

func (s Signer) seal(payloadType string, statement any) (dsse.Envelope, error) {
	payload, err := json.Marshal(statement)
	if err != nil {
		return dsse.Envelope{}, err
	}
	sig := ed25519.Sign(s.private, dsse.PAE(payloadType, payload))
	return dsse.Envelope{
		PayloadType: payloadType,
		Payload:     base64.StdEncoding.EncodeToString(payload),
		Signatures:  []dsse.Signature{{KeyID: s.Key().String(), Sig: base64.StdEncoding.EncodeToString(sig)}},
	}, nil
}

// decode parses the payload of e into statement, and reports whether that worked. It does not check
// the signature.
func decode(e dsse.Envelope, payloadType string, statement any) bool {
	payload, err := e.DecodeB64Payload()
	return e.PayloadType == payloadType && err == nil && json.Unmarshal(payload, statement) == nil
}

// decodeStrictly parses the payload of e into statement, and returns false if the payload has a
// field that statement lacks.
func decodeStrictly(e dsse.Envelope, statement any) bool {
	payload, err := e.DecodeB64Payload()
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.DisallowUnknownFields()
	return err == nil && decoder.Decode(statement) == nil
}

func signedBy(e dsse.Envelope, key Key) bool {
	payload, err := e.DecodeB64Payload()
	if err != nil || len(e.Signatures) != 1 {
		return false
	}
	sig, err := base64.StdEncoding.DecodeString(e.Signatures[0].Sig)
	return err == nil && ed25519.Verify(key[:], dsse.PAE(e.PayloadType, payload), sig)
}
