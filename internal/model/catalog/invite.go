package catalog

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	invitePrefix = "kestrel2"
	olderPrefix  = "kestrel1"
	newerPrefix  = "kestrel3"

	// The checksum tells a slip of the clipboard from a swarm that is down.
	checksumBytes = 4

	// seedFlag, in the length of a peer's addresses, tells a seed from a tracker.
	seedFlag = 1 << 15
)

// ErrBadInvite is wrapped by every error of ParseInvite.
var ErrBadInvite = errors.New("bad invite")

// ErrFirstInvite reports an invite to one of the first swarms, which had no root key.
var ErrFirstInvite = fmt.Errorf("%w: it is for an older kestrel; ask the operator for a new one", ErrBadInvite)

// Invite is all that a newcomer needs: whose signature to trust, and where to ask first.
type Invite struct {
	Root     Key
	Trackers []wire.Peer
	// Seeds let a newcomer start while no tracker answers.
	Seeds []wire.Peer
	// Epoch is that of the charter which named the trackers. It tells a node whether its
	// catalogue or the invite is the newer, and a newcomer which signing keys are retired.
	Epoch uint64
	// Ticket is the secret of a named invite, which can be revoked by itself. The public invite has none.
	Ticket Signer
}

// String returns the invite as one word, for a chat message or a command line.
// It keeps only the trackers' and seeds' ids and addresses.
func (in Invite) String() string {
	var b cryptobyte.Builder
	b.AddBytes(in.Root[:])
	b.AddUint64(in.Epoch)
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) {
		if in.Ticket.private != nil {
			b.AddBytes(in.Ticket.private.Seed())
		}
	})
	addPeers(&b, in.Trackers, 0)
	addPeers(&b, in.Seeds, seedFlag)
	body, _ := b.Bytes() // nil only for addresses that no catalogue admits; ParseInvite refuses the result
	return invitePrefix + base64.RawURLEncoding.EncodeToString(append(body, checksum(body)...))
}

// addPeers writes each peer's id, the length of its addresses with flag added, and those addresses.
func addPeers(b *cryptobyte.Builder, peers []wire.Peer, flag uint16) {
	for _, p := range peers {
		var list cryptobyte.Builder
		for _, addr := range p.Addrs {
			list.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(addr)) })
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

// ParseInvite reads what String or Link wrote, with or without white space around it.
func ParseInvite(text string) (Invite, error) {
	text, isLink := cutLink(strings.TrimSpace(text))
	if strings.HasPrefix(text, olderPrefix) {
		return Invite{}, ErrFirstInvite
	}
	if strings.HasPrefix(text, newerPrefix) {
		return Invite{}, fmt.Errorf("%w: it is for a newer kestrel; upgrade kestrel on this machine", ErrBadInvite)
	}
	encoded, ok := strings.CutPrefix(text, invitePrefix)
	if !ok && isLink {
		return Invite{}, fmt.Errorf("%w: that link has no invite in it; copy all of it again, or copy the command on its page", ErrBadInvite)
	}
	if !ok {
		return Invite{}, fmt.Errorf("%w: it must begin with %q", ErrBadInvite, invitePrefix)
	}
	raw, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	end := len(raw) - checksumBytes
	if err != nil || end < 0 || !bytes.Equal(raw[end:], checksum(raw[:end])) {
		return Invite{}, fmt.Errorf("%w: it is cut short or mistyped; copy all of it again", ErrBadInvite)
	}
	in, ok := decodeInvite(raw[:end])
	if !ok {
		return Invite{}, fmt.Errorf("%w: its contents are malformed", ErrBadInvite)
	}
	if err := errors.Join(checkTrackers(in.Trackers), checkAddrs(in.Seeds)); err != nil {
		return Invite{}, fmt.Errorf("%w: %w", ErrBadInvite, err)
	}
	return in, nil
}

func decodeInvite(s cryptobyte.String) (in Invite, ok bool) {
	var ticket cryptobyte.String
	if !s.CopyBytes(in.Root[:]) || !s.ReadUint64(&in.Epoch) || !s.ReadUint8LengthPrefixed(&ticket) {
		return Invite{}, false
	}
	switch len(ticket) {
	case 0:
	case ed25519.SeedSize:
		in.Ticket = Signer{ed25519.NewKeyFromSeed(ticket)}
	default:
		return Invite{}, false
	}
	for !s.Empty() {
		p := wire.Peer{Role: wire.Tracker, Reach: wire.ReachDialable}
		var length uint16
		var addrs, addr cryptobyte.String
		if !s.CopyBytes(p.ID[:]) || !s.ReadUint16(&length) || !s.ReadBytes((*[]byte)(&addrs), int(length&^seedFlag)) {
			return Invite{}, false
		}
		for addrs.ReadUint16LengthPrefixed(&addr) {
			p.Addrs = append(p.Addrs, string(addr))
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
