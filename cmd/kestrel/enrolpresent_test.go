package main

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// trackerWithDonors answers as a tracker does that has a donor at each address. A donor's Slices is its place in the list.
func trackerWithDonors(addrs []netip.Addr) func(netip.Prefix) (*wire.Peers, error) {
	return func(within netip.Prefix) (*wire.Peers, error) {
		var peers wire.Peers
		for i, addr := range addrs {
			if subnet := network.SubnetOf(addr); within.Overlaps(subnet) && len(peers.Members) < wire.MaxListed {
				peers.Members = append(peers.Members, wire.Member{Network: subnet, Role: wire.Donor.String(), Slices: i})
			}
		}
		return &peers, nil
	}
}

func TestMoreDonorsAreFoundThanOneAnswerLists(t *testing.T) {
	const count = 3000
	for _, form := range []string{"198.%d.%d.1", "10.0.%d.%d", "2001:%x:%x::1", "fd00::%x:%x"} {
		var addrs []netip.Addr
		for i := range count {
			addrs = append(addrs, netip.MustParseAddr(fmt.Sprintf(form, i/256, i%256)))
		}
		donors, crowded, err := donorsIn(netip.PrefixFrom(addrs[0], 0).Masked(), trackerWithDonors(addrs))
		distinct := make(map[int]bool)
		for _, d := range donors {
			distinct[d.Slices] = true
		}
		if err != nil || len(crowded) > 0 {
			t.Errorf("%s: crowded networks %v, error %v", form, crowded, err)
		}
		if len(donors) != count || len(distinct) != count {
			t.Errorf("%s: found %d donors, of which %d differ; want %d", form, len(donors), len(distinct), count)
		}
	}
}

func TestANetworkWithTooManyDonorsToListIsNamedAndHidesNoOther(t *testing.T) {
	addrs := slices.Repeat([]netip.Addr{netip.MustParseAddr("198.51.100.1")}, wire.MaxListed+1)
	addrs = append(addrs, netip.MustParseAddr("203.0.113.1"))
	donors, crowded, err := donorsIn(netip.MustParsePrefix("0.0.0.0/0"), trackerWithDonors(addrs))
	if err != nil || fmt.Sprint(crowded) != "[198.51.100.0/24]" {
		t.Errorf("crowded networks %v, error %v", crowded, err)
	}
	if !slices.ContainsFunc(donors, func(d wire.Member) bool { return namesMember("203.0.113.1", d) }) {
		t.Error("the donor in the other network was left out")
	}
}

func TestWhichOfThePresentDonorsAreEnrolled(t *testing.T) {
	alice := catalog.Key{1}
	var enrolling catalog.Catalog
	enrolling.Enrolled = []catalog.Key{alice}
	for name, c := range map[string]struct {
		catalog catalog.Catalog
		donor   wire.Member
		want    bool
	}{
		"it is full of a replaced version":          {catalog.Catalog{}, wire.Member{Counted: true, Established: true}, true},
		"it is so, and others are enrolled":         {enrolling, wire.Member{Established: true}, true},
		"it is on trial":                            {catalog.Catalog{}, wire.Member{Slices: 1}, false},
		"it is on trial, and is enrolled by a name": {enrolling, wire.Member{Slices: 1, Invite: alice}, false},
		"it has failed an audit":                    {enrolling, wire.Member{Slices: 1, Suspect: true}, false},
	} {
		if got := mayEnrol(c.catalog, c.donor); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
