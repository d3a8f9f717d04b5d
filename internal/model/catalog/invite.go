package catalog

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	invitePrefix = "kestrel2"
	olderPrefix  = "kestrel1"
	// endorsedPrefix begins an invite of a batch, so that a program which cannot show an endorsement asks for an upgrade.
	endorsedPrefix = "kestrel3"
	newerPrefix    = "kestrel4"

	// checksumBytes is the length of an invite's checksum. With it, a badly copied invite gets a
	// clear error, instead of looking like a swarm that is down.
	checksumBytes = 4

	// seedFlag is a bit in the length field of each peer's address list in an invite. It is set for
	// a seed, and clear for a tracker.
	seedFlag = 1 << 15
)

// ErrBadInvite is wrapped by every error of ParseInvite.
var ErrBadInvite = errors.New("bad invite")

// ErrFirstInvite means that an invite is in the first format, which had no root key and is no
// longer supported.
var ErrFirstInvite = fmt.Errorf("%w: the invite is for an older kestrel; ask the operator for a new one", ErrBadInvite)

var errNewerInvite = fmt.Errorf("%w: the invite is for a newer kestrel; upgrade kestrel on this machine", ErrBadInvite)

// Invite holds all that a new node needs in order to join a swarm: which root key to trust, and
// which trackers and seeds to contact first.
type Invite struct {
	Root     Key
	Trackers []wire.Peer
	// Seeds are nodes that a newcomer can fetch from while no tracker answers.
	Seeds []wire.Peer
	// Members are donors through which a newcomer can join while neither a tracker nor a seed answers. Each has one address, an IP
	// address and a port, which its owner has allowed into invites.
	Members []wire.Peer
	// Epoch is the epoch of the charter that named the invite's trackers. A node uses it to tell
	// whether its catalogue or the invite is newer, and to refuse catalogues signed with older
	// keys.
	Epoch uint64
	// Ticket is the private key that proves possession of an invite, which the operator can
	// revoke without affecting other invites. The public invite of a swarm that 9144a3cb made has none.
	Ticket Signer
}

// String encodes the invite as one word, for pasting into a message or a command line. Of each
// tracker and seed, it keeps only the id and the addresses.
func (in Invite) String() string {
	var b cryptobyte.Builder
	b.AddBytes(in.Root[:])
	b.AddUint64(in.Epoch)
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) {
		if in.Ticket.private != nil {
			b.AddBytes(in.Ticket.private.Seed())
			b.AddBytes(in.Ticket.endorsement)
		}
	})
	addPeers(&b, in.Trackers, 0, in.Members)
	addPeers(&b, in.Seeds, seedFlag, nil)
	// Encoding fails only for addresses that no valid catalogue has. The body is then empty, and
	// ParseInvite refuses the result.
	body, _ := b.Bytes()
	prefix := invitePrefix
	if in.Ticket.endorsement != nil {
		prefix = endorsedPrefix
	}
	return prefix + base64.RawURLEncoding.EncodeToString(append(body, checksum(body)...))
}

// addPeers encodes a list of peers. For each one it writes the id, the length of the address list
// with the bits of flag set, and the addresses. The members go at the end of the first list.
func addPeers(b *cryptobyte.Builder, peers []wire.Peer, flag uint16, members []wire.Peer) {
	for i, p := range peers {
		var list cryptobyte.Builder
		for _, addr := range p.Addrs {
			list.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(addr)) })
		}
		if i == 0 {
			addMembers(&list, members)
		}
		addrs, err := list.Bytes()
		if err != nil || len(addrs) >= seedFlag {
			b.SetError(ErrBadInvite)
		}
		b.AddBytes(p.ID[:])
		b.AddUint16(uint16(len(addrs)) | flag)
		b.AddBytes(addrs)
	}
}

func checksum(body []byte) []byte {
	sum := manifest.Sum(body)
	return sum[:checksumBytes]
}

// WellKnownPath is where a swarm's web site offers its public invite.
const WellKnownPath = "/.well-known/kestrel"

// ParseInvite parses an invite in either of the forms that Invite.String and Invite.Link produce.
// It ignores white space around the invite.
func ParseInvite(text string) (Invite, error) {
	text, isLink := cutLink(strings.TrimSpace(text))
	if strings.HasPrefix(text, olderPrefix) {
		return Invite{}, ErrFirstInvite
	}
	if strings.HasPrefix(text, newerPrefix) {
		return Invite{}, errNewerInvite
	}
	ok := strings.HasPrefix(text, invitePrefix) || strings.HasPrefix(text, endorsedPrefix)
	if !ok && isLink {
		return Invite{}, fmt.Errorf("%w: that link has no invite in it; copy all of it again, or copy the command on its page", ErrBadInvite)
	}
	if !ok {
		return Invite{}, fmt.Errorf("%w: an invite must begin with %q", ErrBadInvite, invitePrefix)
	}
	body, ok := checkedBody(text)
	if !ok {
		return Invite{}, fmt.Errorf("%w: it is cut short or mistyped; copy all of it again", ErrBadInvite)
	}
	in, ok := decodeInvite(body)
	if !ok {
		return Invite{}, fmt.Errorf("%w: the invite's checksum is right, but its contents are malformed", ErrBadInvite)
	}
	if strings.HasPrefix(text, endorsedPrefix) && in.Ticket.endorsement == nil {
		return Invite{}, errNewerInvite
	}
	if err := errors.Join(checkTrackers(in.Trackers), checkAddrs(in.Seeds)); err != nil {
		return Invite{}, fmt.Errorf("%w: %w", ErrBadInvite, err)
	}
	return in, nil
}

// checkedBody decodes what follows an invite's prefix, if it ends in the right checksum.
func checkedBody(invite string) ([]byte, bool) {
	raw, err := base64.RawURLEncoding.Strict().DecodeString(invite[min(len(invite), len(invitePrefix)):])
	end := len(raw) - checksumBytes
	if err != nil || end < 0 {
		return nil, false
	}
	return raw[:end], bytes.Equal(raw[end:], checksum(raw[:end]))
}

func decodeInvite(s cryptobyte.String) (in Invite, ok bool) {
	var ticket cryptobyte.String
	hasHeader := s.CopyBytes(in.Root[:]) && s.ReadUint64(&in.Epoch) && s.ReadUint8LengthPrefixed(&ticket)
	if !hasHeader {
		return Invite{}, false
	}
	switch len(ticket) {
	case 0:
	case ed25519.SeedSize:
		in.Ticket = Signer{private: ed25519.NewKeyFromSeed(ticket)}
	case ed25519.SeedSize + wire.EndorsementBytes:
		in.Ticket = Signer{ed25519.NewKeyFromSeed(ticket[:ed25519.SeedSize]), ticket[ed25519.SeedSize:]}
	default:
		return Invite{}, false
	}
	for !s.Empty() {
		p := wire.Peer{Role: wire.Tracker, Reach: wire.ReachDialable}
		var length uint16
		var addrs, addr cryptobyte.String
		hasPeer := s.CopyBytes(p.ID[:]) && s.ReadUint16(&length) && s.ReadBytes((*[]byte)(&addrs), int(length&^seedFlag))
		if !hasPeer {
			return Invite{}, false
		}
		for addrs.ReadUint16LengthPrefixed(&addr) {
			p.Addrs = append(p.Addrs, string(addr))
		}
		if isFirst := len(in.Trackers) == 0 && length&seedFlag == 0; isFirst {
			if in.Members, ok = readMembers(addrs); !ok {
				return Invite{}, false
			}
		}
		if length&seedFlag == 0 {
			in.Trackers = append(in.Trackers, p)
			continue
		}
		p.Role = wire.Seed
		in.Seeds = append(in.Seeds, p)
	}
	return in, len(in.Seeds) <= MaxDialableSeeds
}

// WithAddrsOf returns the peers, each with the addresses that others gives for the same id after its
// own. A wrong address costs only a failed dial, because a handshake checks the id.
func WithAddrsOf(peers, others []wire.Peer) []wire.Peer {
	peers = slices.Clone(peers)
	for i := range peers {
		p := &peers[i]
		for _, other := range others {
			for _, addr := range other.Addrs {
				if other.ID == p.ID && len(p.Addrs) < wire.MaxAddrs && !slices.Contains(p.Addrs, addr) {
					p.Addrs = append(slices.Clip(p.Addrs), addr)
				}
			}
		}
	}
	return peers
}
