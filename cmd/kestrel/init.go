package main

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// defaultTrackerPort is where a tracker listens unless told otherwise. A seed takes the next one.
const defaultTrackerPort = 4100

func (a *app) initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init HOST[:PORT]",
		Short: "Start a swarm: make its keys, and print its invite",
		Long: `Init starts a swarm, and names this machine as its first tracker and seed.
HOST is how volunteers will reach it. Open PORT (4100) and the next one, for TCP and UDP.

It makes two keys, in operator/ in the data folder. The signing key signs models and bans. The root key, root.pem,
can replace that one if it is lost or stolen, and nothing can replace the root key. Only rotate-key and
trackers --add or --remove need it, so back it up and then take it off the server.`,
		Example: "  kestrel init swarm.example.org",
		Args:    takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			addr, err := withPort(args[0])
			if err != nil {
				return err
			}
			folder, err := initSwarm(a, []string{addr}, nextPort(addr))
			if err != nil {
				return err
			}
			a.note("Back up the root key, %s, and then delete it from this machine.\n"+
				"With it you can recover from a lost or stolen signing key. Whoever has it owns the swarm.\n", folder.RootPath())
			a.note("Next, `kestrel publish FILE` and `kestrel host`. Volunteers join with this invite:")
			return a.reportOwnInvite(folder)
		},
	}
	a.jsonFlag(cmd)
	return cmd
}

// initSwarm makes the operator's folder, with this machine as the swarm's tracker and seed.
func initSwarm(a *app, trackerAddrs []string, seedAddr string) (*publish.Folder, error) {
	trackerID, err := node.Identity(a.nodeDir(wire.Tracker))
	if err != nil {
		return nil, err
	}
	seedID, err := node.Identity(a.nodeDir(wire.Seed))
	if err != nil {
		return nil, err
	}
	return publish.Init(filepath.Join(a.dataDir, operatorDir), []wire.Peer{trackerAt(trackerID, trackerAddrs...)}, []wire.PeerID{seedID}, seedAddr)
}

func trackerAt(id wire.PeerID, addrs ...string) wire.Peer {
	return wire.Peer{ID: id, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: addrs}
}

// nextPort returns the address of the seed that runs beside a tracker, given what withPort has returned.
func nextPort(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	n, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(n+1))
}

// withPort checks a tracker's address, and gives it the default port if it has none.
func withPort(addr string) (string, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		host, port = strings.Trim(addr, "[]"), strconv.Itoa(defaultTrackerPort)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || host == "" || strings.ContainsAny(host, "/@ ") {
		return "", fmt.Errorf("%q is not an address such as swarm.example.org or 192.0.2.1:4100", addr)
	}
	return net.JoinHostPort(host, port), nil
}
