package catalog_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAnInviteCarriesAFewMembersByIPAddress(t *testing.T) {
	member := func(addr string) wire.Peer {
		return wire.Peer{ID: wire.PeerID{7}, Role: wire.Donor, Reach: wire.ReachDialable, Addrs: []string{addr}}
	}
	invite := catalog.Invite{
		Trackers: []wire.Peer{{ID: wire.PeerID{1}, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{"example.org:4100"}}},
		Members:  []wire.Peer{member("192.0.2.1:4100"), member("[2001:db8::1]:4100")},
	}
	if got, err := catalog.ParseInvite(invite.Link("example.org:4100")); err != nil || !reflect.DeepEqual(got, invite) {
		t.Errorf("got %+v, %v; want %+v", got, err, invite)
	}
	for _, invite.Members = range [][]wire.Peer{{member("example.org:22")}, {member("[fe80::1%eth0]:22")}, slices.Repeat(invite.Members, 3)} {
		if _, err := catalog.ParseInvite(invite.String()); !errors.Is(err, catalog.ErrBadInvite) {
			t.Errorf("with the members %+v, got %v", invite.Members, err)
		}
	}
}
