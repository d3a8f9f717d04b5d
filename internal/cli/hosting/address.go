// Package hosting does an operator's work on its own machine: it creates a swarm, starts the swarm's tracker and seed,
// and keeps their addresses in the catalogue up to date.
package hosting

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// defaultTrackerPort is where a tracker listens unless it is told otherwise. The seed listens on the port after the tracker's.
const defaultTrackerPort = 4100

// WithPort checks a tracker's address, and gives it the default port if it has none.
func WithPort(addr string) (string, error) { return withPortOr(addr, defaultTrackerPort) }

func withPortOr(addr string, defaultPort uint16) (string, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		host = strings.Trim(addr, "[]")
		port = strconv.Itoa(int(defaultPort))
	}
	n, err := strconv.ParseUint(port, 10, 16)
	validPort := err == nil && n != 0
	validHost := host != "" && !strings.ContainsAny(host, "/@ ")
	if !validPort || !validHost {
		return "", fmt.Errorf("%q is not an address such as swarm.example.org or 192.0.2.1:4100", addr)
	}
	return net.JoinHostPort(host, port), nil
}

// SeedBeside returns the address of the seed that runs beside a tracker. The tracker's address must have a port.
func SeedBeside(trackerAddr string) string { return publish.SeedBeside(trackerAddr) }

// withSeedPort returns listen if that has a port. Otherwise it adds the port of the seed's advertised address, or the default one.
func withSeedPort(listen, advertised string) string {
	_, port, _ := net.SplitHostPort(advertised) // The port is empty if no address is advertised.
	return WithDefaultPort(listen, cmp.Or(port, strconv.Itoa(defaultTrackerPort+1)))
}

// WithDefaultPort returns an address to listen at, with the given port if it has none.
func WithDefaultPort(listen, port string) string {
	ip, given, _ := net.SplitHostPort(listen) // An empty address has neither part.
	return net.JoinHostPort(ip, cmp.Or(given, port))
}

// portOf returns the port of a host:port, or zero if it has none.
func portOf(addr string) uint16 {
	_, text, _ := net.SplitHostPort(addr)
	port, _ := strconv.ParseUint(text, 10, 16)
	return uint16(port)
}

// ChangeTrackers returns a list of trackers with one added or removed. Exactly one of add, which is ID@HOST[:PORT],
// and remove, which is an ID, is not empty. Adding a tracker that is on the list changes its address, and keeps its port unless another is given.
// It keeps its place too, since the seed beside the first tracker is taken for the operator's.
func ChangeTrackers(trackers []wire.Peer, add, remove string) ([]wire.Peer, error) {
	idText, addr, _ := strings.Cut(add+remove, "@")
	var id wire.PeerID
	if err := id.UnmarshalText([]byte(idText)); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(trackers), func(t wire.Peer) bool { return t.ID == id })
	switch {
	case add != "":
		port := uint16(defaultTrackerPort)
		for _, t := range trackers {
			if t.ID == id && len(t.Addrs) > 0 {
				port = portOf(t.Addrs[0])
			}
		}
		addr, err := withPortOr(addr, port)
		place := slices.IndexFunc(trackers, func(t wire.Peer) bool { return t.ID == id })
		if place < 0 {
			place = len(others)
		}
		return slices.Insert(others, place, trackerAt(id, addr)), err
	case len(others) == len(trackers):
		return nil, errors.New("the swarm has no tracker with that id")
	case len(others) == 0:
		return nil, errors.New("that is the swarm's only tracker; add another first")
	}
	return others, nil
}

func trackerAt(id wire.PeerID, addrs ...string) wire.Peer {
	return wire.Peer{ID: id, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: addrs}
}
