package datagram

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// ticketLife is how long a ticket can be used to begin sessions. A session that has begun goes on after that.
	ticketLife = 7 * 24 * time.Hour
	// cookieLife is how long after it is issued a cookie can be used to begin a session.
	cookieLife = 30 * time.Second
	// maxSweepGap is the most time between two of the tracker's sweeps of its sessions that counts toward the age of a
	// cookie (its proof of a peer's address). A longer gap means that the tracker was paused, and a peer's first
	// request may have been waiting for all that time.
	maxSweepGap = cookieLife / 2

	claimsBytes       = 2 + 8 + 32 + 32 + len(secret{})
	sealedTicketBytes = chacha20poly1305.NonceSizeX + claimsBytes + chacha20poly1305.Overhead
	cookieBytes       = 8 + macBytes
)

// Identity is what a peer proved in the handshake that earned its ticket.
type Identity struct {
	Peer wire.PeerID
	// Invite is the public key of the peer's named invite, or zero for the public invite.
	Invite [32]byte
}

// A Ticket lets a peer begin sessions with the tracker that granted it. It has a fixed size, so that package binary can
// encode it. It holds a secret, so it must be sent only over the encrypted connection that it was granted on.
type Ticket struct {
	Sealed sealedTicket
	Secret secret
	// Cookie is the tracker's proof of the peer's address, included so that the first session need not spend a round
	// trip asking for one. It is zero once it has been used.
	Cookie cookie
}

type (
	// A secret is the key material of one ticket. Only the peer that holds the ticket, and the tracker, know it.
	secret [32]byte
	// A sealedTicket is a random nonce followed by claims, encrypted with
	// XChaCha20-Poly1305 so that only the tracker can read them.
	sealedTicket [sealedTicketBytes]byte
	// A ticketID is the start of a sealedTicket. It tells a peer which session a reply is for.
	ticketID [8]byte
	// A cookie proves that a peer can receive packets at its address, and identifies one session. It holds the
	// time at which it was issued, and a MAC of that time, the ticket and the address.
	cookie [cookieBytes]byte
)

// claims are what a tracker has sealed inside a session ticket, about the peer that it was granted to.
type claims struct {
	Version     uint16
	ExpiryUnixS int64
	Identity    Identity
	Secret      secret
}

// current reports whether the ticket is still valid. One from before the tracker was upgraded is
// not, because a new handshake must check that the protocols still match.
func (c *claims) current(now time.Time) bool {
	return c.Version == wire.Version && now.Unix() < c.ExpiryUnixS
}

// An issuer makes and checks tickets and cookies. It is safe for concurrent use.
type issuer struct {
	tickets cipher.AEAD
	// cookieKey is chosen at random at each start, so that packets recorded
	// before a restart cannot be replayed after it.
	cookieKey [32]byte

	mu sync.Mutex
	// sweptAt is the time of the latest sweep, and uptimeAtSweep is what uptime returned then.
	sweptAt       time.Time
	uptimeAtSweep time.Duration
	// lastIssued is the time in the latest cookie. Each new one gets a later
	// time, so they differ even on a coarse clock.
	lastIssued time.Duration
}

func newIssuer(key []byte) *issuer {
	i := &issuer{sweptAt: time.Now()}
	// The error is ignored, because making the cipher fails only for a key of the wrong size.
	i.tickets, _ = chacha20poly1305.NewX(deriveKey(key, nil, "kestrel datagram tickets", chacha20poly1305.KeySize))
	rand.Read(i.cookieKey[:])
	return i
}

func (i *issuer) newTicket(who Identity, at netip.AddrPort) *Ticket {
	t := new(Ticket)
	rand.Read(t.Secret[:])
	c := claims{Version: wire.Version, ExpiryUnixS: time.Now().Add(ticketLife).Unix(), Identity: who, Secret: t.Secret}
	// Encoding a struct of fixed size cannot fail.
	plain, _ := binary.Append(nil, binary.BigEndian, c)
	nonce := t.Sealed[:chacha20poly1305.NonceSizeX]
	rand.Read(nonce)
	i.tickets.Seal(nonce, nonce, plain, nil)
	t.Cookie = i.newCookie(t.Sealed[:], at)
	return t
}

func (i *issuer) openTicket(sealed []byte) (c claims, ok bool) {
	nonce := sealed[:chacha20poly1305.NonceSizeX]
	plain, err := i.tickets.Open(nil, nonce, sealed[len(nonce):], nil)
	if err == nil {
		_, err = binary.Decode(plain, binary.BigEndian, &c)
	}
	return c, err == nil
}

func (i *issuer) newCookie(ticket []byte, at netip.AddrPort) cookie {
	i.mu.Lock()
	issued := max(i.uptime(), i.lastIssued+1)
	i.lastIssued = issued
	i.mu.Unlock()
	return i.cookieFor(issued, ticket, at)
}

func (i *issuer) cookieFor(issued time.Duration, ticket []byte, at netip.AddrPort) cookie {
	stamp := binary.BigEndian.AppendUint64(nil, uint64(issued))
	// Marshalling an address never fails.
	addr, _ := at.MarshalBinary()
	return cookie(append(stamp, mac(i.cookieKey[:], stamp, ticket, addr)...))
}

// accepts reports whether the cookie c is valid for beginning a session, with a given ticket and from a given address.
func (i *issuer) accepts(c cookie, ticket []byte, at netip.AddrPort) bool {
	want := i.cookieFor(c.issued(), ticket, at)
	return hmac.Equal(c[:], want[:]) && !i.expired(c)
}

func (i *issuer) expired(c cookie) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.uptime()-c.issued() > cookieLife
}

// uptime is the clock by which cookies expire. It returns how long the tracker has been running, without its pauses.
// The lock must be held.
func (i *issuer) uptime() time.Duration {
	return i.uptimeAtSweep + min(time.Since(i.sweptAt), maxSweepGap)
}

func (i *issuer) noteSweep() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.uptimeAtSweep = i.uptime()
	i.sweptAt = time.Now()
}

func (c cookie) issued() time.Duration { return time.Duration(binary.BigEndian.Uint64(c[:])) }
