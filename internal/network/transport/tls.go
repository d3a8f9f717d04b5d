package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A parsed certificate can take 80 times the memory of its bytes, and anybody may send one. An honest handshake has
// about 1,000 bytes, of which the certificate has 400.
const (
	maxHandshakeBytes   = 4 << 10
	maxCertificateBytes = 1 << 10
)

// These are the names by which two ends agree, in their handshake, on whether a QUIC stream of weights can move to a lane (laned.go).
const (
	lanedProtocol = "kestrel+lane"
	plainProtocol = "kestrel"
)

var errLongHandshake = errors.New("the peer's TLS handshake is longer than any kestrel's")

// A handshakeConn fails a TLS handshake that needs more than maxHandshakeBytes, before the excess is parsed.
type handshakeConn struct {
	net.Conn
	readBytes int
	// ended means that the handshake is over, so that reads have no limit.
	ended bool
}

func (c *handshakeConn) Read(b []byte) (int, error) {
	switch {
	case c.ended:
		return c.Conn.Read(b)
	case c.readBytes == maxHandshakeBytes:
		return 0, errLongHandshake
	}
	n, err := c.Conn.Read(b[:min(len(b), maxHandshakeBytes-c.readBytes)])
	c.readBytes += n
	return n, err
}

// newTLSConfig returns the settings for both ends of any connection.
//
// A node's certificate holds its own key, and TLS 1.3 makes each end sign the
// handshake with the key in its certificate. That is the whole proof of identity:
// no name, date or issuer is looked at. credentials.go says what else is in it.
func newTLSConfig(key, ticket ed25519.PrivateKey, endorsement []byte) (*tls.Config, error) {
	cert, err := newCertificate(key, ticket, endorsement, wire.OldestVersion)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{cert},
		NextProtos:   []string{lanedProtocol, plainProtocol},
		ClientAuth:   tls.RequireAnyClientCert,
		// Only the checks of certificate chains and names are skipped. The peer's key is still checked, in the
		// function expecting.
		InsecureSkipVerify:     true,
		SessionTicketsDisabled: true,
		// Weights are public, so a post-quantum exchange would guard little, and it is not cheap.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// A message is of no use until all of it has arrived, so small TLS records would only add system calls.
		DynamicRecordSizingDisabled: true,
	}, nil
}

func newCertificate(key, ticket ed25519.PrivateKey, endorsement []byte, oldest int) (tls.Certificate, error) {
	extension := extensionFor(idOf(key), ticket, endorsement)
	binary.BigEndian.PutUint16(extension.Value[versionsBytes/2:], uint16(oldest))
	blank := x509.Certificate{ExtraExtensions: []pkix.Extension{extension}}
	cert, err := x509.CreateCertificate(rand.Reader, &blank, &blank, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: key}, err
}

// demanding returns a hook for TLS settings by which those who dial are shown the oldest version that cfg.OldestVersion returns, if that
// is over wire.OldestVersion. An older peer then ends the handshake, and tells its user to upgrade.
func demanding(usual *tls.Config, key ed25519.PrivateKey, cfg Config) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	var byOldest sync.Map
	return func(*tls.ClientHelloInfo) (*tls.Config, error) {
		oldest := min(cfg.OldestVersion(), wire.Version)
		if oldest <= wire.OldestVersion {
			return usual, nil
		}
		if config, made := byOldest.Load(oldest); made {
			return config.(*tls.Config), nil
		}
		cert, err := newCertificate(key, cfg.Ticket, cfg.Endorsement, oldest)
		config := usual.Clone()
		config.Certificates = []tls.Certificate{cert}
		if err == nil {
			byOldest.Store(oldest, config)
		}
		return config, err
	}
}

// A WrongPeerError means that another peer has answered than the one that was dialled.
type WrongPeerError struct{ Answered, Expected wire.PeerID }

func (e *WrongPeerError) Error() string {
	return fmt.Sprintf("peer %s answered at the address of peer %s", e.Answered, e.Expected)
}

// expecting returns TLS settings that fail the handshake unless the peer has the given id.
func (s *Sockets) expecting(id wire.PeerID) *tls.Config {
	config := s.tls.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		remote, err := certified(state.PeerCertificates)
		if err == nil && remote.id != id {
			err = &WrongPeerError{Answered: remote.id, Expected: id}
		}
		return err
	}
	return config
}

// Secure runs the TLS handshake on p, in place. The side that dialled names the
// peer it expects; the other side passes nil.
func (s *Sockets) Secure(ctx context.Context, p *Stream, want *wire.PeerID) (*Stream, error) {
	var c *tls.Conn
	records := &recordGatherer{Conn: p.Conn}
	limited := &handshakeConn{Conn: records}
	if want == nil {
		c = tls.Server(limited, s.tls)
	} else {
		c = tls.Client(limited, s.expecting(*want))
	}
	err := c.HandshakeContext(ctx)
	limited.ended = true
	var remote credentials
	if err == nil {
		remote, err = certified(c.ConnectionState().PeerCertificates)
	}
	if err != nil {
		p.abort()
		return nil, err
	}
	p.Conn = &gatheringTLS{Conn: c, records: records}
	p.remote = remote.id
	p.ticket = remote.ticket
	p.version = remote.version
	p.sockets = s
	p.dialled = want != nil
	return s.adopt(p)
}

func idOf(key ed25519.PrivateKey) wire.PeerID { return wire.PeerID(key[ed25519.SeedSize:]) }
