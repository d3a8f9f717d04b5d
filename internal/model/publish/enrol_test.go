package publish

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestDonorNamesAreReadAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{"al\nbo", "al\rbo\r", "\ufeffal\r\nbo\r\n", "# donors\n al\u00a0\n\nbo # at work\n", "\xff\xfea\x00l\x00\r\x00\n\x00b\x00o\x00"} {
		if names, err := ReadDonorNames(strings.NewReader(text)); !slices.Equal(names, []string{"al", "bo"}) {
			t.Errorf("%q gave %q and %v", text, names, err)
		}
	}
	for text, want := range map[string]string{"al\nBo": "line 2", "al\nbo\nal": "lines 1 and 3", "public": "many machines", "\n": "each line"} {
		if _, err := ReadDonorNames(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAFullEnrolmentLeavesRoomForEveryBan(t *testing.T) {
	f := newFolder(t)
	model := publishTiny(t, f, "m", 1)
	check(t, f.update(func(d *draft) error {
		for i := len(d.Invites); i < catalog.MaxInvites; i++ {
			d.Invites = append(d.Invites, catalog.Key{1, byte(i), byte(i >> 8)})
		}
		d.Enrolled = d.Invites
		d.Profiles = map[manifest.Hash][]byte{model: make([]byte, catalog.MaxProfileBytes)}
		for i := range catalog.MaxBans {
			d.BannedPeers = append(d.BannedPeers, wire.PeerID{2, byte(i), byte(i >> 8)})
			d.BannedNetworks = append(d.BannedNetworks, netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, byte(i), byte(i >> 8)}), 48))
		}
		return nil
	}))
}
