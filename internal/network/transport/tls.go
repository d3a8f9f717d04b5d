package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// newTLSConfig returns the settings for both ends of any connection.
//
// A node's certificate holds its own key, and TLS 1.3 makes each end sign the
// handshake with the key in its certificate. That is the whole proof of identity:
// no name, date or issuer is looked at. credentials.go says what else is in it.
func newTLSConfig(key, ticket ed25519.PrivateKey) (*tls.Config, error) {
	blank := x509.Certificate{ExtraExtensions: []pkix.Extension{extensionFor(idOf(key), ticket)}}
	cert, err := x509.CreateCertificate(rand.Reader, &blank, &blank, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}},
		NextProtos:             []string{"kestrel"}, // QUIC insists on a name
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // of chains and names; the key is checked
		SessionTicketsDisabled: true,
		// Weights are public, so a post-quantum exchange would guard little, and it is not cheap.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// A frame is no use until it is whole, so small records would only add system calls.
		DynamicRecordSizingDisabled: true,
	}, nil
}

// expecting returns the settings for a dial to id.
func (s *Sockets) expecting(id wire.PeerID) *tls.Config {
	config := s.tls.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		remote, err := certified(state.PeerCertificates)
		if err == nil && remote.id != id {
			err = fmt.Errorf("%s answered in place of %s", remote.id, id)
		}
		return err
	}
	return config
}

// Secure runs the TLS handshake on p, in place. The side that dialled names the
// peer it expects; the other side passes nil.
func (s *Sockets) Secure(ctx context.Context, p *Stream, want *wire.PeerID) (*Stream, error) {
	var c *tls.Conn
	if want == nil {
		c = tls.Server(p.Conn, s.tls)
	} else {
		c = tls.Client(p.Conn, s.expecting(*want))
	}
	err := c.HandshakeContext(ctx)
	var remote credentials
	if err == nil {
		remote, err = certified(c.ConnectionState().PeerCertificates)
	}
	if err != nil {
		p.abort()
		return nil, err
	}
	p.Conn, p.remote, p.ticket = c, remote.id, remote.ticket
	return s.adopt(p)
}

func idOf(key ed25519.PrivateKey) wire.PeerID { return wire.PeerID(key[ed25519.SeedSize:]) }
