package hosting

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWhichDonorsBearAFolderOut(t *testing.T) {
	const public, publisher = 0, 9
	for name, c := range map[string]struct {
		enrolled []catalog.Key
		invites  []byte
		want     bool
	}{
		"two strangers":                  {nil, []byte{public, public}, true},
		"a stranger and a publisher":     {nil, []byte{public, publisher}, true},
		"a publisher's two":              {nil, []byte{publisher, publisher}, false},
		"strangers, where some enrol":    {[]catalog.Key{{1}, {2}, {3}}, []byte{public, public}, false},
		"one enrolled invite, twice":     {[]catalog.Key{{1}, {2}, {3}}, []byte{1, 1}, false},
		"two enrolled":                   {[]catalog.Key{{1}, {2}, {3}}, []byte{1, 2}, true},
		"the only other enrolled invite": {[]catalog.Key{{1}, {publisher}}, []byte{1, publisher}, true},
	} {
		swarm := catalog.Catalog{Access: catalog.Access{Enrolled: c.enrolled, Publishers: map[catalog.Key]string{{publisher}: "a"}}}
		var members []wire.Member
		for i, invite := range c.invites {
			members = append(members, wire.Member{ID: wire.PeerID{100, byte(i)}, Role: wire.Donor.String(), Invite: [32]byte{invite}})
		}
		if bearOut(swarm, members) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestATakeoverNeedsMostEnrolledDonors(t *testing.T) {
	swarm := catalog.Catalog{Access: catalog.Access{Enrolled: []catalog.Key{{1}, {2}, {3}, {4}, {5}}}}
	tickets := map[wire.PeerID]catalog.Key{{11}: {1}, {12}: {2}, {13}: {2}, {14}: {}}
	if checkMostEnrolled(swarm, tickets) == nil || checkMostEnrolled(catalog.Catalog{}, tickets) != nil {
		t.Error("two of five are enough, or a swarm that enrols nobody needs a majority")
	}
	tickets[wire.PeerID{15}] = catalog.Key{3}
	if err := checkMostEnrolled(swarm, tickets); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheOperatorsOwnSeedSignsForPublishers(t *testing.T) {
	own, second := wire.PeerID{1}, wire.PeerID{2}
	c := catalog.Catalog{Seeds: []wire.PeerID{own, second}, SeedAddrs: map[wire.PeerID]string{own: "a.example:4101", second: "b.example:4101"}}
	c.Trackers = []wire.Peer{{ID: wire.PeerID{3}, Addrs: []string{"a.example:4100"}}}
	for range 2 {
		if SignersFirst(c)[0].ID != own || signsForPublishers(datadir.Dir(t.TempDir()), c, second) {
			t.Errorf("among %v, the second seed is asked first, or signs", c.Seeds)
		}
		slices.Reverse(c.Seeds)
	}
}
