package catalog

import (
	"net/netip"

	"golang.org/x/crypto/cryptobyte"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// MaxMembers is the most members that an invite names.
const MaxMembers = 4

// endOfAddrs ends the addresses of an invite's first tracker, if members follow them. It reads as the length of an address that
// cannot fit, so a program that knows nothing of members stops there, and can still use the invite.
const endOfAddrs = 0xffff

// addMembers encodes the id and the first address of each member.
func addMembers(b *cryptobyte.Builder, members []wire.Peer) {
	if len(members) > 0 {
		b.AddUint16(endOfAddrs)
	}
	for _, p := range members {
		addr, _ := netip.ParseAddrPort(p.Addrs[0]) // ParseInvite refuses what an invalid address becomes.
		raw, _ := addr.MarshalBinary()             // This never fails.
		b.AddBytes(p.ID[:])
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(raw) })
	}
}

// readMembers decodes what follows endOfAddrs.
func readMembers(s cryptobyte.String) (members []wire.Peer, ok bool) {
	for !s.Empty() {
		p := wire.Peer{Role: wire.Donor, Reach: wire.ReachDialable}
		var raw cryptobyte.String
		var addr netip.AddrPort
		isWhole := s.CopyBytes(p.ID[:]) && s.ReadUint8LengthPrefixed(&raw) && addr.UnmarshalBinary(raw) == nil
		if !isWhole || !addr.IsValid() || addr.Addr().Zone() != "" {
			return nil, false
		}
		p.Addrs = []string{addr.String()}
		members = append(members, p)
	}
	return members, len(members) <= MaxMembers
}
