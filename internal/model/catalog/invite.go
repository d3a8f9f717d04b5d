package catalog

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	invitePrefix = "kestrel1"

	// The checksum tells a slip of the clipboard from a swarm that is down.
	checksumBytes = 4
)

// ErrBadInvite is wrapped by every error of ParseInvite.
var ErrBadInvite = errors.New("bad invite")

// Invite is all that a newcomer needs: whose signature to trust, and where to
// ask first. It is no secret. Later catalogues supersede both.
type Invite struct {
	Key      Key
	Trackers []wire.Peer
	// TrackersSince tells a node whether its catalogue or the invite is the newer.
	TrackersSince uint64
}

// String returns the invite as one word, for a chat message or a command line.
// It keeps only the trackers' ids and addresses.
func (in Invite) String() string {
	var b cryptobyte.Builder
	b.AddBytes(in.Key[:])
	b.AddUint64(in.TrackersSince)
	for _, t := range in.Trackers {
		b.AddBytes(t.ID[:])
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
			for _, addr := range t.Addrs {
				b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(addr)) })
			}
		})
	}
	body, _ := b.Bytes() // nil only for addresses that no catalogue admits; ParseInvite refuses the result
	return invitePrefix + base64.RawURLEncoding.EncodeToString(append(body, checksum(body)...))
}

func checksum(body []byte) []byte {
	sum := manifest.Sum(body)
	return sum[:checksumBytes]
}

// ParseInvite reads what String wrote, with or without white space around it.
func ParseInvite(text string) (Invite, error) {
	encoded, ok := strings.CutPrefix(strings.TrimSpace(text), invitePrefix)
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
	if err := checkTrackers(in.Trackers); err != nil {
		return Invite{}, fmt.Errorf("%w: %w", ErrBadInvite, err)
	}
	return in, nil
}

func decodeInvite(s cryptobyte.String) (in Invite, ok bool) {
	if !s.CopyBytes(in.Key[:]) || !s.ReadUint64(&in.TrackersSince) {
		return Invite{}, false
	}
	for !s.Empty() {
		t := wire.Peer{Role: wire.Tracker, Reach: wire.ReachDialable}
		var addrs, addr cryptobyte.String
		if !s.CopyBytes(t.ID[:]) || !s.ReadUint16LengthPrefixed(&addrs) {
			return Invite{}, false
		}
		for addrs.ReadUint16LengthPrefixed(&addr) {
			t.Addrs = append(t.Addrs, string(addr))
		}
		in.Trackers = append(in.Trackers, t)
	}
	return in, true
}
