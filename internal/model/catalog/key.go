package catalog

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
)

// Key is the public half of an operator's signing key.
type Key [ed25519.PublicKeySize]byte

// String returns enough of the key to tell it from others.
func (k Key) String() string { return hex.EncodeToString(k[:8]) }

// MarshalText writes the whole key in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return fmt.Errorf("a key has %d hexadecimal digits, not %d", hex.EncodedLen(len(k)), len(text))
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// Signer is the private half of an operator's signing key.
type Signer struct{ private ed25519.PrivateKey }

// NewSigner makes a random signing key.
func NewSigner() Signer {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return Signer{ed25519.NewKeyFromSeed(seed[:])}
}

// ParseSigner reads what PEM wrote.
func ParseSigner(text []byte) (Signer, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return Signer{}, errors.New("the signing key is not in PEM form")
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return Signer{}, fmt.Errorf("the signing key is damaged: %w", err)
	}
	private, ok := key.(ed25519.PrivateKey)
	if !ok {
		return Signer{}, errors.New("the signing key is not an Ed25519 key")
	}
	return Signer{private}, nil
}

// PEM returns the private key in PKCS #8, which ordinary tools read.
func (s Signer) PEM() ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(s.private)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}

// Key returns the public half.
func (s Signer) Key() Key { return Key(s.private[ed25519.SeedSize:]) }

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

// unseal decodes e into statement, and checks that it was signed by *by, which
// is a field of the statement.
func unseal(e dsse.Envelope, payloadType string, statement any, by *Key) error {
	if e.PayloadType != payloadType || len(e.Signatures) != 1 {
		return ErrForged
	}
	payload, err := e.DecodeB64Payload()
	if err != nil || json.Unmarshal(payload, statement) != nil {
		return ErrForged
	}
	sig, err := base64.StdEncoding.DecodeString(e.Signatures[0].Sig)
	if err != nil || !ed25519.Verify(by[:], dsse.PAE(payloadType, payload), sig) {
		return ErrForged
	}
	return nil
}

// Handover is one key's signed statement that another succeeds it.
type Handover dsse.Envelope

type succession struct {
	From Key `json:"from"`
	To   Key `json:"to"`
}

// HandOver makes next the catalogue's key, on the word of its current one.
func (c *Catalog) HandOver(current Signer, next Key) error {
	e, err := current.seal(handoverType, succession{From: current.Key(), To: next})
	if err != nil {
		return err
	}
	c.Key, c.Handovers = next, append(slices.Clip(c.Handovers), Handover(e))
	return nil
}

// descendsFrom walks the handovers back from the catalogue's key to ancestor.
func (c Catalog) descendsFrom(ancestor Key) bool {
	key := c.Key
	for _, h := range slices.Backward(c.Handovers) {
		if key == ancestor {
			break
		}
		var s succession
		if unseal(dsse.Envelope(h), handoverType, &s, &s.From) != nil || s.To != key {
			return false
		}
		key = s.From
	}
	return key == ancestor
}
