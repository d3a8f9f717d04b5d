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
		Short: "Shut peers or networks out of your swarm, or list the bans",
		Long: `Ban signs a ban into the catalogue. Within seconds every node hangs up on those peers and refuses them,
and their copies are made again elsewhere. Kestrel peers shows whom to ban.

A new id costs nothing, so ban the network. An address alone stands for the network that kestrel peers shows
for it; write ADDRESS/32 for that one address. Your own trackers and seeds are never shut out.`,
		Example: "  kestrel ban 198.51.100.0/24\n  kestrel ban --lift 198.51.100.0/24\n  kestrel ban",
		Args:    takes(0, 1024),
		RunE: func(cmd *cobra.Command, args []string) error {
			peers, networks, err := parseTargets(args)
			if err != nil {
				return err
			}
			folder, err := env.dir.OpenOperatorToSign()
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
	cmd.Flags().BoolVar(&lift, "lift", false, "let them in again")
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
			return nil, nil, fmt.Errorf("%q is neither a network, such as 198.51.100.0/24, nor a peer's id of 64 digits", arg)
		}
	}
	return peers, networks, nil
}

func parseNetwork(text string) (netip.Prefix, bool) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return network.SubnetOf(addr), true
	}
	n, err := netip.ParsePrefix(text)
	return n.Masked(), err == nil
}
