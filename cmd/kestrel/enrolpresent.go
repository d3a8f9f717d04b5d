package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// enrolPresent enrols the donors that are in the swarm now, by their ids. If any ids or networks are given, it takes only those.
func enrolPresent(ctx context.Context, env *environment, only []string) error {
	folder, err := env.openToSign(ctx)
	if err != nil {
		return err
	}
	donors, err := unenrolledDonors(ctx, folder)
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

// unenrolledDonors asks a tracker for the donors that keep slices, have failed no audit, and are not enrolled.
func unenrolledDonors(ctx context.Context, folder *publish.Folder) (donors []wire.Member, _ error) {
	c, err := folder.Catalog()
	if err != nil {
		return nil, err
	}
	for _, family := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		peers, err := node.Peers(ctx, folder, netip.PrefixFrom(family, 0))
		if err != nil {
			return nil, err
		}
		for _, m := range peers.Members {
			keepsSlices := m.Role == wire.Donor.String() && m.Slices > 0 && !m.Suspect
			// Where nobody is enrolled, a donor that does not count is on probation or leaving.
			eligible := m.Counted != c.Enrols() && !slices.Contains(c.Enrolled, catalog.Key(m.ID.VouchKey()))
			if keepsSlices && eligible {
				donors = append(donors, m)
			}
		}
	}
	return donors, nil
}

// namesMember reports whether some text is a member's id, or a network or an address that it is in.
func namesMember(text string, m wire.Member) bool {
	if network, ok := parseNetwork(text); ok {
		return network.Overlaps(m.Network)
	}
	return text == hex.EncodeToString(m.ID[:])
}
