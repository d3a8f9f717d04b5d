package main

import (
	"fmt"
	"io"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newBanCommand(env *environment) *cobra.Command {
	var lift bool
	cmd := &cobra.Command{
		Use:   "ban [ID | NETWORK]...",
		Short: "Ban peers or networks from your swarm, or list the bans",
		Long: `Ban adds peers or networks to the swarm's signed list of bans. Within seconds, every node that is in touch
with an honest tracker disconnects from those peers and refuses them, and other donors replace the copies that
they held. To see whom to ban, run kestrel peers.

A banned peer can make itself a new id at no cost, so it is usually better to ban its network. A public IP
address bans the whole network around it (a /24, or a /48 in IPv6). To ban only that address, write
ADDRESS/32. A ban never applies to your own trackers and seeds.`,
		Example: "  kestrel ban 198.51.100.0/24\n  kestrel ban --lift 198.51.100.0/24\n  kestrel ban",
		Args:    takes(0, 1024),
		RunE: func(cmd *cobra.Command, args []string) error {
			peers, networks, err := parseTargets(args)
			if err != nil {
				return err
			}
			folder, err := env.openToSign(cmd.Context())
			if err != nil {
				return err
			}
			if len(args) > 0 {
				change := folder.Ban
				if lift {
					change = folder.Lift
				}
				if err := change(peers, networks); err != nil {
					return err
				}
				announceCatalog(cmd.Context(), env, folder)
			}
			c, err := folder.Catalog()
			if err != nil {
				return err
			}
			return reportBans(env, c.BannedPeers, c.BannedNetworks)
		},
	}
	cmd.Flags().BoolVar(&lift, "lift", false, "remove these bans instead of adding them")
	env.declareJSON(cmd)
	return cmd
}

func reportBans(env *environment, peers []wire.PeerID, networks []netip.Prefix) error {
	bans := map[string]any{"peers": append([]wire.PeerID{}, peers...), "networks": append([]netip.Prefix{}, networks...)}
	return env.report(bans, func(w io.Writer) {
		if len(peers)+len(networks) == 0 {
			env.note("Nobody is banned.")
		}
		for _, n := range networks {
			fmt.Fprintln(w, n)
		}
		for _, id := range peers {
			fmt.Fprintf(w, "%x\n", id[:])
		}
	})
}

func parseTargets(args []string) (peers []wire.PeerID, networks []netip.Prefix, err error) {
	for _, arg := range args {
		var id wire.PeerID
		if n, ok := parseNetwork(arg); ok {
			networks = append(networks, n)
		} else if id.UnmarshalText([]byte(arg)) == nil {
			peers = append(peers, id)
		} else {
			return nil, nil, fmt.Errorf("%q is neither a network, such as 198.51.100.0/24, nor a peer's id, which has 64 hexadecimal digits", arg)
		}
	}
	return peers, networks, nil
}

func parseNetwork(text string) (netip.Prefix, bool) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return network.SubnetOf(addr), true
	}
	n, err := netip.ParsePrefix(text)
	const mappedPrefixBits = 96
	if n.Addr().Is4In6() && n.Bits() >= mappedPrefixBits { // Peers' addresses are compared in their IPv4 form.
		n = netip.PrefixFrom(n.Addr().Unmap(), n.Bits()-mappedPrefixBits)
	}
	return n.Masked(), err == nil
}
