package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/outside"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/httpd/release"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// autoAddress, as --address, has the address found at each start.
	autoAddress = "auto"
	// autoAddressFile, in the operator's folder, records that the address was found and not given, so that it may be replaced.
	autoAddressFile = "auto-address"
	// packedDir, in the data folder, has the copy of this program that the page offers.
	packedDir = "release"
)

// A sharer runs kestrel share, which is init, publish and host in one.
type sharer struct {
	app       *app
	address   string
	publisher publisher
	host      hostOptions
}

func shareCommand(a *app) *cobra.Command {
	s := &sharer{app: a}
	cmd := &cobra.Command{
		Use:   "share [FILE-or-URL]",
		Short: "Share a model with friends, and print one link for them",
		Long: `Share makes a swarm's keys, publishes a model, runs the tracker and the seed, and prints a link. The link opens a page
from which a friend can download Kestrel. Then kestrel run LINK joins and chats.

The model is a GGUF file, hf:OWNER/REPO:QUANTISATION, or the address of a page on Hugging Face; see kestrel publish --help.
With no model, it shares those that it shared before, and starts at once.

At home it asks the router to forward ports 4100 and 4101, and gives way to the link's other users.
It says whether the swarm can be reached from the Internet, or that it cannot tell.
The page offers a copy of this very program, unless --releases gives it archives for other systems too.`,
		Example: `  kestrel share Qwen3-30B-A3B-Q4_K_M.gguf
  kestrel share hf:Qwen/Qwen3-30B-A3B-GGUF:Q4_K_M --name qwen3
  kestrel share --address home.example.org`,
		Args: takes(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error { return s.share(cmd.Context(), append(args, "")[0]) },
	}
	cmd.Flags().StringVar(&s.address, "address", "", "the `host:port` at which friends reach this machine, or auto to ask the router (default as last time, and at first auto)")
	s.publisher.declare(a, cmd)
	releasesFlag(cmd, &s.host.releases)
	a.networkFlags(cmd)
	a.daemonFlags(cmd, trackerHTTP)
	return cmd
}

func (s *sharer) share(ctx context.Context, model string) (err error) {
	a := s.app
	// Whatever can fail at once comes before any change to the swarm or the router.
	if model != "" {
		model, err = node.LocateModel(ctx, model)
		if err != nil {
			return err
		}
	}
	folder, err := a.currentOperatorFolder()
	s.host.newSwarm = errors.Is(err, publish.ErrNoSwarm)
	switch {
	case s.host.newSwarm && model == "":
		return errors.New("say what to share, such as `kestrel share FILE.gguf` or `kestrel share hf:OWNER/REPO:Q4_K_M`")
	case err != nil && !s.host.newSwarm:
		return err
	}
	lock, err := node.Lock(a.nodeDir(wire.Tracker))
	if err != nil {
		return fmt.Errorf("%w; to add a model to a swarm that is running, use `kestrel publish`", err)
	}
	given, err := s.givenAddress(folder)
	if err := errors.Join(err, lock.Close()); err != nil {
		return err
	}
	port, err := s.choosePort(given)
	if err != nil {
		return err
	}

	router := &outside.Router{Note: a.note, Log: a.quietLog()}
	defer router.Close()
	site := outside.Locate(ctx, given, port, router)
	folder, err = s.sign(ctx, folder, site, given == "")
	if err != nil {
		return err
	}
	s.host.advertise = site.Seed
	s.host.shared = true
	s.host.offer = s.pack
	return runHost(ctx, a, s.host, func(ctx context.Context, h *hosted) error {
		if model != "" {
			m, err := s.publisher.publish(ctx, folder, model)
			if err != nil {
				return err
			}
			a.note("Published %s.", m.Name)
		}
		return s.announce(ctx, h, folder, site)
	})
}

// givenAddress returns the tracker's address as the operator has given it, now or earlier. It is empty if it is to be found.
func (s *sharer) givenAddress(folder *publish.Folder) (string, error) {
	if s.address != "" && s.address != autoAddress {
		return withPort(s.address)
	}
	_, err := os.Stat(s.autoAddressPath())
	if wasAuto := err == nil; wasAuto || folder == nil || s.address == autoAddress {
		return "", nil
	}
	trackers, own, err := s.trackers(folder)
	if err != nil {
		return "", err
	}
	return trackers[own].Addrs[0], nil
}

func (s *sharer) autoAddressPath() string {
	return filepath.Join(s.app.dataDir, operatorDir, autoAddressFile)
}

// trackers returns the swarm's trackers, and which of them is this machine's.
func (s *sharer) trackers(folder *publish.Folder) (trackers []wire.Peer, own int, _ error) {
	c, err := folder.Catalog()
	if err != nil {
		return nil, 0, err
	}
	id, err := node.Identity(s.app.nodeDir(wire.Tracker))
	own = slices.IndexFunc(c.Trackers, func(t wire.Peer) bool { return t.ID == id })
	if err == nil && own < 0 {
		err = errors.New("this data folder's swarm has its trackers on other machines; run `kestrel seed`, or share with another --data")
	}
	return c.Trackers, own, err
}

// choosePort returns the tracker's port, and completes --listen with it. It is that of the given address unless --listen has one.
func (s *sharer) choosePort(given string) (uint16, error) {
	ip, listenPort, err := net.SplitHostPort(cmp.Or(s.app.listen, ":"))
	_, givenPort, _ := net.SplitHostPort(given) // it is empty if there is none
	text := cmp.Or(listenPort, givenPort, strconv.Itoa(defaultTrackerPort))
	port, _ := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("--listen needs a port that stays the same, such as :4100, and not %q", s.app.listen)
	}
	s.app.listen = net.JoinHostPort(ip, text)
	return uint16(port), nil
}

// sign starts a swarm at the site if folder is nil, and otherwise moves its tracker there.
func (s *sharer) sign(ctx context.Context, folder *publish.Folder, site outside.Site, auto bool) (_ *publish.Folder, err error) {
	switch {
	case ctx.Err() != nil: // the router's answer was cut short
		return nil, ctx.Err()
	case folder == nil:
		folder, err = initSwarm(s.app, site.TrackerAddrs(), site.Seed)
	default:
		err = s.moveTracker(folder, site)
	}
	if err != nil {
		return nil, err
	}
	if auto {
		return folder, os.WriteFile(s.autoAddressPath(), nil, 0o600)
	}
	return folder, os.RemoveAll(s.autoAddressPath())
}

func (s *sharer) moveTracker(folder *publish.Folder, site outside.Site) error {
	trackers, own, err := s.trackers(folder)
	if err != nil || slices.Equal(trackers[own].Addrs, site.TrackerAddrs()) {
		return err
	}
	was := trackers[own].Addrs[0]
	trackers[own].Addrs = site.TrackerAddrs()
	err = folder.SetTrackers(trackers)
	switch {
	case was == site.Tracker && errors.Is(err, publish.ErrNoRoot):
		return nil // only the local address has changed, and the swarm works without that
	case err != nil:
		return fmt.Errorf("moving the swarm from %s to %s: %w", was, site.Tracker, err)
	case was != site.Tracker:
		s.app.note("The swarm has moved from %s to %s, so send your friends the new link. They keep what they have fetched.", was, site.Tracker)
	}
	return nil
}

// pack offers a copy of this program, and of its engine if it has one.
func (s *sharer) pack() (release.Offer, error) {
	program, err := os.Executable()
	if err != nil {
		return release.Offer{}, err
	}
	engineDir, _ := libs.Find(s.app.engine.dir) // without it, a friend's first chat says how to get it
	return release.Pack(filepath.Join(s.app.dataDir, packedDir), program, engineDir)
}

// announce prints the link, and what the operator should know about it.
func (s *sharer) announce(ctx context.Context, h *hosted, folder *publish.Folder, site outside.Site) error {
	a := s.app
	invite, err := folder.NamedInvite(publish.PublicInvite)
	if err != nil {
		return fmt.Errorf("%w, so there is no link for everybody; run `kestrel host`", err)
	}
	if err := h.awaitCatalog(ctx, folder); err != nil {
		return err
	}
	link := invite.Link(site.Tracker)
	a.note("\nSend your friends this link. Whoever has it can join.\n")
	if err := a.report(map[string]string{"link": link, "url": h.page.URL()}, func(w io.Writer) { fmt.Fprintln(w, link) }); err != nil {
		return err
	}
	a.note("\n%s\n", site.Outlook)
	if site.Local != "" {
		a.note("`kestrel run LINK` works at home too. But a browser there may need this link instead:\n%s\n", invite.Link(site.Local))
	}
	a.note("Watch the swarm at %s. Ctrl-C stops it, and `kestrel share` starts it again.", h.page.URL())
	<-ctx.Done()
	return nil
}
