package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) trackersCommand() *cobra.Command {
	var add, remove string
	var root rootFlag
	cmd := &cobra.Command{
		Use:   "trackers",
		Short: "List the swarm's trackers, or add or remove one",
		Long: `Any one tracker is enough to keep a swarm going, so a second on another machine is cheap insurance.
Start it there with kestrel tracker --join INVITE, which prints its id, and add it here.
Volunteers hear of the change from the trackers that they know, so add a new one before removing the last.
A change needs the root key.`,
		Example: "  kestrel trackers --add ID@second.example.org\n  kestrel trackers --remove ID",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			folder, err := a.currentOperatorFolder()
			if err != nil {
				return err
			}
			c, err := folder.Catalog()
			if err != nil {
				return err
			}
			trackers := c.Trackers
			if add != "" || remove != "" {
				trackers, err = changeTrackers(trackers, add, remove)
				if err != nil {
					return err
				}
				if err := root.explain(root.of(folder).SetTrackers(trackers)); err != nil {
					return err
				}
			}
			return a.report(map[string]any{"trackers": trackers}, func(w io.Writer) {
				for _, t := range trackers {
					fmt.Fprintf(w, "%x\t%s\n", t.ID[:], strings.Join(t.Addrs, " "))
				}
			})
		},
	}
	cmd.Flags().StringVar(&add, "add", "", "add a tracker, or move one, as `ID@HOST[:PORT]`")
	cmd.Flags().StringVar(&remove, "remove", "", "remove the tracker with this `ID`")
	root.declare(cmd)
	cmd.MarkFlagsMutuallyExclusive("add", "remove")
	a.jsonFlag(cmd)
	return cmd
}

func changeTrackers(trackers []wire.Peer, add, remove string) ([]wire.Peer, error) {
	idText, addr, _ := strings.Cut(add+remove, "@")
	var id wire.PeerID
	if err := id.UnmarshalText([]byte(idText)); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(trackers), func(t wire.Peer) bool { return t.ID == id })
	switch {
	case add != "":
		addr, err := withPort(addr)
		return append(others, trackerAt(id, addr)), err
	case len(others) == len(trackers):
		return nil, errors.New("the swarm has no tracker with that id")
	case len(others) == 0:
		return nil, errors.New("that is the swarm's only tracker; add another first")
	}
	return others, nil
}
