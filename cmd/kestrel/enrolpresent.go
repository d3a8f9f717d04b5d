package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// enrolPresent enrols the donors that are in the swarm now, by their ids. If any ids or networks are given, it takes only those.
// Otherwise it asks first, unless all is true.
func enrolPresent(ctx context.Context, env *environment, only []string, all bool) error {
	folder, err := env.openToSign(ctx)
	if err != nil {
		return err
	}
	donors, err := unenrolledDonors(ctx, env, folder)
	if err != nil {
		return err
	}
	for _, text := range only {
		if !slices.ContainsFunc(donors, func(d wire.Member) bool { return namesMember(text, d) }) {
			return fmt.Errorf("%.80q is not the id or the network of a donor that is here, keeps slices and is not yet enrolled; "+
				"`kestrel peers NETWORK` lists the ids", text)
		}
	}
	donors = slices.DeleteFunc(donors, func(d wire.Member) bool {
		return len(only) > 0 && !slices.ContainsFunc(only, func(text string) bool { return namesMember(text, d) })
	})
	if len(donors) == 0 {
		return errors.New("no donor is here that keeps slices and is not yet enrolled")
	}
	if len(only) == 0 && !all {
		if err := confirmDonors(ctx, env, donors); err != nil {
			return err
		}
	}
	var ids []wire.PeerID
	for _, d := range donors {
		ids = append(ids, d.ID)
	}
	if err := folder.Vouch(ids...); err != nil {
		return err
	}
	if err := announceEnrolment(ctx, env, folder); err != nil {
		return err
	}
	env.note("A donor that is away now, or joins later, does not count until you enrol it too. `kestrel enrol --remove NAME` takes one off.")
	return env.report(map[string]any{"enrolled": ids}, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tNETWORK\tSLICES")
		for _, d := range donors {
			fmt.Fprintf(w, "%v\t%v\t%d\n", catalog.Key(d.ID.VouchKey()), d.Network, d.Slices)
		}
	})
}

// confirmDonors shows the donors that are about to be trusted, and returns an error unless the operator agrees.
func confirmDonors(ctx context.Context, env *environment, donors []wire.Member) error {
	env.note("These donors are here. Others will delete their copies on an enrolled donor's word, so enrol no stranger.")
	for _, d := range donors {
		env.note("  %x in %v, with %d slices", d.ID[:], d.Network, d.Slices)
	}
	if env.canAsk() {
		if answer, _ := env.ask(ctx, "Do you know and trust them all? [y/N] "); strings.HasPrefix(answer, "y") {
			return nil
		}
	}
	return errors.New("nobody was enrolled; list the ids or networks of those whom you trust after `kestrel enrol --present`, or add --all")
}

// unenrolledDonors asks a tracker for the donors that `enrol --present` may take.
func unenrolledDonors(ctx context.Context, env *environment, folder *publish.Folder) ([]wire.Member, error) {
	c, err := folder.Catalog()
	if err != nil {
		return nil, err
	}
	donors, err := presentDonors(ctx, env, folder)
	return slices.DeleteFunc(donors, func(m wire.Member) bool { return !mayEnrol(c, m) }), err
}

// mayEnrol reports whether a donor keeps slices, has failed no audit, and is neither revoked nor enrolled in any way. A tracker counts
// only the slices of listed versions, so an established donor may seem to have none.
func mayEnrol(c catalog.Catalog, m wire.Member) bool {
	// Where some are enrolled, the others' trials may take long, so a donor that is still on trial is taken too.
	keepsSlices := m.Counted || m.Established || (c.Enrols() && m.Slices > 0)
	enrolled := c.IsEnrolled(c.Credential(m.ID, m.Invite)) || (c.Enrols() && m.Counted)
	return keepsSlices && !m.Suspect && !enrolled && !c.RevokesDonor(m.ID)
}

// unenrol stops trusting the donor of an invite, which may have been enrolled by its id too.
func unenrol(ctx context.Context, env *environment, folder *publish.Folder, name string) error {
	invites, err := folder.Invites()
	if err != nil {
		return err
	}
	isNamed := slices.ContainsFunc(invites, func(in publish.InviteState) bool { return in.Name == name && !in.Nameless })
	someByID := slices.ContainsFunc(invites, func(in publish.InviteState) bool { return in.Nameless && in.Enrolled && !in.Revoked })
	if !isNamed || !someByID {
		return folder.Unenrol(name)
	}
	donors, _ := presentDonors(ctx, env, folder) // The removal must work without a tracker, and the note below then says what is left.
	if err := folder.Unenrol(name, donors...); err != nil {
		return err
	}
	names := folder.InviteNames()
	if !slices.ContainsFunc(donors, func(m wire.Member) bool { return names[m.Invite] == name }) {
		env.note("No donor with that invite is here. If --present has also enrolled it by its id, it goes on counting until you remove that key too; `kestrel invite --list` has the keys.")
	}
	return nil
}

// presentDonors asks a tracker for the donors that are in the swarm now.
func presentDonors(ctx context.Context, env *environment, folder *publish.Folder) (donors []wire.Member, _ error) {
	ask := func(within netip.Prefix) (*wire.Peers, error) { return node.Peers(ctx, folder, within) }
	for _, family := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		members, crowded, err := donorsIn(netip.PrefixFrom(family, 0), ask)
		if err != nil {
			return nil, err
		}
		for _, network := range crowded {
			env.note("A tracker lists only %d of the donors in %v, so any others there are left out. Give those invites with `kestrel enrol --from FILE`.",
				wire.MaxListed, network)
		}
		donors = append(donors, members...)
	}
	return donors, nil
}

// donorsIn lists the donors in a range of addresses. One answer from a tracker has at most wire.MaxListed members, and gives
// donors their places first, so a range that fills it with donors is asked for in halves. A tracker does not divide
// a single network. One that fills an answer by itself is returned in crowded.
func donorsIn(within netip.Prefix, ask func(netip.Prefix) (*wire.Peers, error)) (donors []wire.Member, crowded []netip.Prefix, _ error) {
	peers, err := ask(within)
	if err != nil {
		return nil, nil, err
	}
	listed := slices.DeleteFunc(peers.Members, func(m wire.Member) bool { return m.Role != wire.Donor.String() })
	switch {
	case len(listed) < wire.MaxListed:
		return listed, nil, nil
	case within.Bits() >= listed[0].Network.Bits():
		return listed, []netip.Prefix{within}, nil
	}
	for _, half := range halves(within) {
		found, full, err := donorsIn(half, ask)
		if err != nil {
			return nil, nil, err
		}
		donors = append(donors, found...)
		crowded = append(crowded, full...)
	}
	return donors, crowded, nil
}

// halves divides a range of at least two addresses.
func halves(whole netip.Prefix) [2]netip.Prefix {
	bit := whole.Bits()
	raw := whole.Addr().AsSlice()
	raw[bit/8] |= 0x80 >> (bit % 8)
	middle, _ := netip.AddrFromSlice(raw) // The bytes are those of an address.
	return [2]netip.Prefix{netip.PrefixFrom(whole.Addr(), bit+1), netip.PrefixFrom(middle, bit+1)}
}

// namesMember reports whether some text is a member's id, or a network or an address that it is in.
func namesMember(text string, m wire.Member) bool {
	if network, ok := parseNetwork(text); ok {
		return network.Overlaps(m.Network)
	}
	return text == hex.EncodeToString(m.ID[:])
}
