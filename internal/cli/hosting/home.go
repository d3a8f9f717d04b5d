package hosting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/outside"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// AutoAddress is the value of --address that has the machine's address discovered at each start.
const AutoAddress = "auto"

// Home keeps the address of a swarm that kestrel share runs. At a home, that address can change between one run and the next.
type Home struct {
	Dir datadir.Dir
	// Note prints a message for the operator.
	Note func(format string, args ...any)
}

// autoAddressPath returns the file whose existence records that the swarm's address was discovered, and not given by
// the operator. Only a discovered address may be replaced without asking.
func (h Home) autoAddressPath() string { return filepath.Join(h.Dir.Operator(), "auto-address") }

// GivenAddress returns the tracker's address as the operator has given it: now, in flag, or at an earlier run.
// It returns "" if the address must be discovered. The folder is nil if there is no swarm yet.
func (h Home) GivenAddress(folder *publish.Folder, flag string) (string, error) {
	if flag != "" && flag != AutoAddress {
		return WithPort(flag)
	}
	_, err := os.Stat(h.autoAddressPath())
	wasDiscovered := err == nil
	mustDiscover := wasDiscovered || folder == nil || flag == AutoAddress
	if mustDiscover {
		return "", nil
	}
	trackers, own, err := h.trackers(folder)
	if err != nil {
		return "", err
	}
	return trackers[own].Addrs[0], nil
}

// trackers returns the swarm's trackers, and the index of the one on this machine. The folder is nil if there is no swarm yet.
func (h Home) trackers(folder *publish.Folder) (trackers []wire.Peer, own int, _ error) {
	if folder == nil {
		return nil, 0, publish.ErrNoSwarm
	}
	c, err := folder.Catalog()
	if err != nil {
		return nil, 0, err
	}
	id, err := node.Identity(h.Dir.Node(wire.Tracker))
	own = slices.IndexFunc(c.Trackers, func(t wire.Peer) bool { return t.ID == id })
	if err == nil && own < 0 {
		err = errors.New("cannot share from this data folder, because its tracker is not on the swarm's list; if tracker/identity.key was lost, `kestrel host` says how to add the new one. " +
			"If the trackers are on other machines, run `kestrel seed` instead, or start a new swarm in another folder with --data")
	}
	return c.Trackers, own, err
}

// FixedListen returns the address on which a shared swarm's tracker listens, and its port. The port is that of the
// --listen flag, or else that of the given address, or else the default one.
func FixedListen(flag, given string) (listen string, port uint16, _ error) {
	ip, flagPort, err := net.SplitHostPort(cmp.Or(flag, ":"))
	_, givenPort, _ := net.SplitHostPort(given) // The port is empty if no address was given.
	text := cmp.Or(flagPort, givenPort, strconv.Itoa(defaultTrackerPort))
	n, _ := strconv.ParseUint(text, 10, 16)
	if err != nil || n == 0 {
		return "", 0, fmt.Errorf("--listen needs a fixed port, because the port is part of the link; give one such as :4100, and not %q", flag)
	}
	return net.JoinHostPort(ip, text), uint16(n), nil
}

// CheckFree returns the error with which a tracker that listens at listen, or the seed beside it, would refuse to start.
func CheckFree(listen string) error {
	for _, addr := range []string{listen, SeedBeside(listen)} {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("cannot listen for peers: %w", err)
		}
		_ = listener.Close() // It has accepted nothing.
	}
	return nil
}

// MadeByEarlierShare reports whether the swarm is open only because an earlier version of kestrel share made it, with a link
// that holds no secret. Such a version left no record of that, so if the folder does not show it, initMadeIt decides.
func (h Home) MadeByEarlierShare(folder *publish.Folder, initMadeIt func() bool) bool {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	wasShared := exists(h.autoAddressPath()) || exists(h.Dir.PackedRelease())
	if folder == nil || !wasShared || exists(h.linkMarkPath()) {
		return false
	}
	c, _ := folder.Catalog() // The command fails by itself if it cannot read the catalogue.
	looksLikeInits := !exists(h.autoAddressPath()) && h.publishedBeforeHosting()
	return !c.Closed && !looksLikeInits && !initMadeIt()
}

// publishedBeforeHosting reports whether a model was published after the tracker got its key, and before it first ran. That
// shows that kestrel init made the swarm, since share starts the tracker first. A copied folder never passes, because a copy
// makes the tracker's files one after another.
func (h Home) publishedBeforeHosting() bool {
	tracker := h.Dir.Node(wire.Tracker)
	keyMade := durable.BirthTime(filepath.Join(tracker, node.KeyFile))
	firstRan := durable.BirthTime(filepath.Join(tracker, swarmdir.Library))
	records := filepath.Join(h.Dir.Operator(), publish.ModelsDir)
	files, _ := os.ReadDir(records) // A folder that cannot be read shows nothing.
	return slices.ContainsFunc(files, func(file os.DirEntry) bool {
		published := durable.BirthTime(filepath.Join(records, file.Name()))
		return published.After(keyMade) && published.Before(firstRan)
	})
}

// NoteSharedByLink records that this version has shared the swarm, so that it is not taken for an earlier version's again.
func (h Home) NoteSharedByLink() {
	// Without the mark, only a restored folder is mistaken for an earlier version's.
	_ = os.WriteFile(h.linkMarkPath(), nil, 0o600)
}

func (h Home) linkMarkPath() string { return filepath.Join(string(h.Dir), "shared-by-link") }

// PublicPorts returns the ports at which the catalogue lists this machine's tracker and seed, if that is at a public
// address. Otherwise it returns zeros.
func (h Home) PublicPorts(folder *publish.Folder) (tracker, seed uint16) {
	trackers, own, err := h.trackers(folder)
	if err != nil {
		return 0, 0 // SignAddress makes the swarm, or reports the error.
	}
	if listed, _ := netip.ParseAddrPort(trackers[own].Addrs[0]); !network.IsPublic(listed.Addr()) {
		return 0, 0
	}
	c, _ := folder.Catalog() // It has just been read.
	return portOf(trackers[own].Addrs[0]), portOf(c.SeedAddrs[h.Dir.LastSeed()])
}

// SeedPortAt returns the port at which the catalogue lists this machine's seed, if it lists the tracker at addr. Otherwise it
// returns zero.
func (h Home) SeedPortAt(folder *publish.Folder, addr string) uint16 {
	trackers, own, err := h.trackers(folder)
	if err != nil || trackers[own].Addrs[0] != addr {
		return 0 // SignAddress reports any error.
	}
	c, _ := folder.Catalog() // It has just been read.
	return portOf(c.SeedAddrs[h.Dir.LastSeed()])
}

// KeepIfUnsure returns the site that the catalogue gives in place of a discovered one that is only a guess. After a power
// cut this machine may start before its router, and the swarm has not moved because of that.
func (h Home) KeepIfUnsure(folder *publish.Folder, site outside.Site) outside.Site {
	if !site.Guessed {
		return site
	}
	trackers, own, err := h.trackers(folder)
	if err != nil {
		return site // SignAddress makes the swarm, or reports the error.
	}
	listed, _ := netip.ParseAddrPort(trackers[own].Addrs[0]) // A name gives the zero value.
	guessed, _ := netip.ParseAddrPort(site.Tracker)
	reachesFurther := network.IsPublic(listed.Addr()) || (guessed.Addr().IsLoopback() && listed.IsValid())
	kept := outside.Site{Tracker: trackers[own].Addrs[0]}
	if addrs := trackers[own].Addrs; len(addrs) > 1 {
		kept.Local = addrs[1]
	}
	switch {
	case kept.Tracker == site.Tracker:
		site.Local = kept.Local
		return site
	case !reachesFurther || !guessed.IsValid():
		return site
	}
	kept.Outlook = "No router has told Kestrel this home's public address, so the link keeps the one that it had, " + listed.Addr().String() + ". " +
		"Kestrel goes on asking the router to forward the ports. If that address is no longer yours, run `kestrel share --address auto`."
	return kept
}

// SignAddress signs the site's addresses into the catalogue, and records whether they were discovered.
// If folder is nil, it creates the swarm first.
func (h Home) SignAddress(ctx context.Context, folder *publish.Folder, site outside.Site, discovered bool) (err error) {
	switch {
	case ctx.Err() != nil: // The command was interrupted before the router could answer, so the discovered addresses may be wrong.
		return ctx.Err()
	case folder == nil:
		_, err = InitSwarm(h.Dir, site.TrackerAddrs(), site.Seed, true)
	default:
		err = h.moveTracker(folder, site)
	}
	if err != nil {
		return err
	}
	if discovered {
		return os.WriteFile(h.autoAddressPath(), nil, 0o600)
	}
	return os.RemoveAll(h.autoAddressPath())
}

func (h Home) moveTracker(folder *publish.Folder, site outside.Site) error {
	trackers, own, err := h.trackers(folder)
	if err != nil || slices.Equal(trackers[own].Addrs, site.TrackerAddrs()) {
		return err
	}
	was := trackers[own].Addrs[0]
	err = folder.ChangeTrackers(func(current []wire.Peer) ([]wire.Peer, error) {
		for i, t := range current {
			if t.ID == trackers[own].ID {
				current[i].Addrs = site.TrackerAddrs()
			}
		}
		return current, nil
	})
	switch {
	case was == site.Tracker && errors.Is(err, publish.ErrNoRoot):
		return nil // Only the address on the local network has changed, and the swarm works without that one.
	case err != nil:
		return fmt.Errorf("cannot change the swarm's address from %s to %s: %w", was, site.Tracker, err)
	case was != site.Tracker:
		h.Note("The swarm has moved from %s to %s, so send your friends the new link. They keep what they have fetched.", was, site.Tracker)
	}
	return nil
}
