package main

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newPeersCommand(env *environment) *cobra.Command {
	var top int
	cmd := &cobra.Command{
		Use:   "peers [NETWORK]",
		Short: "Show which networks download and upload the most",
		Long: `Peers shows how much each network (a /24, or a /48 in IPv6) has downloaded from your swarm and uploaded to it
in the last five to ten minutes. Given a network, it lists the peers in that network. It needs the swarm's
signing key. The column "FETCHED FOR IT" is what volunteers downloaded only to pass it on to peers in that
network.

A peer never reports on itself: each figure comes from the other end of the connection. You can trust the
figures from your own seed. Volunteers could lie about each other, so compare both columns before you ban
anyone.`,
		Example: "  kestrel peers\n  kestrel peers 198.51.100.0/24",
		Args:    takes(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var within netip.Prefix
			if len(args) > 0 {
				var ok bool
				within, ok = parseNetwork(args[0])
				if !ok {
					return fmt.Errorf("%q is not a network such as 198.51.100.0/24", args[0])
				}
			}
			folder, err := env.dir.OpenOperator()
			if err != nil {
				return err
			}
			peers, err := node.Peers(cmd.Context(), folder, within)
			if err != nil {
				return err
			}
			peers.Networks = append([]wire.NetworkUse{}, peers.Networks...) // An empty list must be [] in JSON, and not null.
			return env.report(peers, func(w io.Writer) { writePeers(w, peers, max(top, 1)) })
		},
	}
	cmd.Flags().IntVar(&top, "top", 10, "show the top `N` networks of each column")
	env.declareJSON(cmd)
	return cmd
}

func writePeers(w io.Writer, peers *wire.Peers, top int) {
	fmt.Fprintln(w, "NETWORK\tPEERS\tFAILED AUDITS\tTOOK FROM SEEDS\tTOOK FROM VOLUNTEERS\tFETCHED FOR IT\tGAVE")
	shown := leaders(peers.Networks, top)
	for _, u := range peers.Networks {
		if shown[u.Network] {
			fmt.Fprintf(w, "%v\t%d\t%d\t%s\t%s\t%s\t%s\n", u.Network, u.Peers, u.Suspects,
				units.Bytes(u.FromSeedsBytes), units.Bytes(u.FromVolunteersBytes), units.Bytes(u.WishedBytes), units.Bytes(u.GivenBytes))
		}
	}
	if len(peers.Members) > 0 {
		fmt.Fprintln(w, "\nID\tROLE\tREACHABILITY\tSLICES\tSTATE")
	}
	for _, m := range peers.Members {
		fmt.Fprintf(w, "%x\t%s\t%s\t%d\t%s\n", m.ID[:], m.Role, reachInWords(m.Reach), m.Slices, memberState(m))
	}
	fmt.Fprintf(w, "\nThe byte counts cover the last %v.\n", time.Duration(peers.Seconds)*time.Second)
}

// leaders returns the networks that rank among the top few in at least one column of the table.
func leaders(uses []wire.NetworkUse, few int) map[netip.Prefix]bool {
	uses = slices.Clone(uses)
	leading := make(map[netip.Prefix]bool)
	for _, measure := range wire.UseMeasures() {
		slices.SortStableFunc(uses, func(a, b wire.NetworkUse) int { return cmp.Compare(measure(b), measure(a)) })
		for _, u := range uses[:min(len(uses), few)] {
			leading[u.Network] = true
		}
	}
	return leading
}

func memberState(m wire.Member) string {
	switch {
	case m.Suspect:
		return "failed an audit"
	case m.Counted:
		return "counted as a donor"
	}
	return ""
}
