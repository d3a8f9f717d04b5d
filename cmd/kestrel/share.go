package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/outside"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/httpd/release"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A sharer runs kestrel share, which is init, publish and host in one.
type sharer struct {
	env       *environment
	address   string
	publisher publisher
	host      hostOptions
}

func newShareCommand(env *environment) *cobra.Command {
	s := &sharer{env: env}
	cmd := &cobra.Command{
		Use:   "share [FILE-or-URL]",
		Short: "Share a model with friends, and print one link for them",
		Long: `Share does everything that is needed to offer a model to friends: it creates a swarm, publishes the model,
runs the tracker and the seed, and prints a link. The link opens a page from which a friend can download
Kestrel. The friend then joins and chats with kestrel run LINK. Nobody can join without the link. Send the
checksum that share prints with it, so that the friend can check the download.

The model is a GGUF file, hf:OWNER/REPO:QUANTISATION, or the address of a page on Hugging Face; see kestrel
publish --help. If you name no model, share offers the models that you shared before.

Behind a home router, share asks the router to forward ports 4100 and 4101, and slows down when others in the
home need the connection. It tells you what it can find out about whether friends on the Internet can reach
you. The page offers a copy of this program, which runs only on systems like this one. To offer Kestrel for
other systems too, use --releases.`,
		Example: `  kestrel share Qwen3-30B-A3B-Q4_K_M.gguf
  kestrel share hf:Qwen/Qwen3-30B-A3B-GGUF:Q4_K_M --name qwen3
  kestrel share --address home.example.org`,
		Args: takes(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error { return s.share(cmd.Context(), append(args, "")[0]) },
	}
	cmd.Flags().StringVar(&s.address, "address", "", "the `host:port` at which friends reach this machine, or auto to ask the router (default the same as last time, or else auto)")
	s.publisher.declare(env, cmd)
	releasesFlag(cmd, &s.host.releases)
	env.declareDespitePause(cmd)
	env.node.declareNetwork(cmd)
	declareDaemonFlags(env, cmd, trackerHTTP)
	return cmd
}

func (s *sharer) share(ctx context.Context, model string) (err error) {
	env := s.env
	// Every quick check is made before anything changes in the swarm or the router.
	if model != "" {
		err := s.reading(ctx, model, func(ctx context.Context) (err error) {
			model, err = node.LocateModel(ctx, model, s.publisher.trustHTTP)
			return err
		})
		if err != nil {
			return err
		}
	}
	folder, err := env.openToSign(ctx)
	s.host.newSwarm = errors.Is(err, publish.ErrNoSwarm)
	switch {
	case s.host.newSwarm && model == "":
		return errors.New("say what to share, such as `kestrel share FILE.gguf` or `kestrel share hf:OWNER/REPO:Q4_K_M`")
	case err != nil && !s.host.newSwarm:
		return err
	}
	needsRouter := s.host.newSwarm || s.address == hosting.AutoAddress
	if err := env.checkUnpaused(); err != nil && needsRouter {
		return err
	}
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		if err := node.CheckFolder(env.dir.Node(role)); errors.Is(err, node.ErrInUse) {
			return fmt.Errorf("%w; to add a model to a swarm that is running, use `kestrel publish`", err)
		} else if err != nil {
			return err
		}
	}
	if _, err := hosting.FinishReplacingKeys(env.dir); err != nil && !errors.Is(err, publish.ErrNoSwarm) {
		return err
	}
	home := hosting.Home{Dir: env.dir, Note: env.note}
	mustClose := home.MadeByEarlierShare(folder, s.askWhetherInitMadeIt(ctx))
	given, err := home.GivenAddress(folder, s.address)
	if err != nil {
		return err
	}
	listen, port, err := hosting.FixedListen(env.node.listen, given)
	if err := cmp.Or(err, hosting.CheckFree(listen)); err != nil {
		return err
	}
	env.node.listen = listen

	router := &outside.Router{Note: env.note, Log: env.quietLog()}
	if given == "" {
		router.TrackerPort, router.SeedPort = home.PublicPorts(folder)
	}
	// A swarm that has an address keeps it while it is paused. If the count of traffic cannot be read, the start fails below.
	traffic, _ := limits.ReadStatus(env.dir.TrafficFile(), env.node.limits, env.dir.OtherTrafficFiles(env.dir.TrafficFile())...)
	startsPaused := traffic.Paused != "" && !needsRouter
	router.FollowPauses(func() bool { return startsPaused })
	defer router.Close()
	var keptSeedPort uint16
	if startsPaused && given != "" {
		// The router cannot be asked now, and may have granted the seed any port.
		keptSeedPort = home.SeedPortAt(folder, given)
		router.SeedPort = keptSeedPort
	}
	site := outside.Locate(ctx, given, port, router)
	if keptSeedPort != 0 {
		host, _, _ := net.SplitHostPort(given)
		site.Seed = net.JoinHostPort(host, strconv.Itoa(int(keptSeedPort)))
	}
	if s.address != hosting.AutoAddress {
		site = home.KeepIfUnsure(folder, site)
	}
	if err := home.SignAddress(ctx, folder, site, given == ""); err != nil {
		return err
	}
	if folder, err = env.openToSign(ctx); err != nil {
		return err
	}
	if _, closed, err := folder.LinkInvite(mustClose); err != nil {
		return err
	} else if closed {
		env.note("Your old link no longer works, because anyone who found this machine's port could work it out. " +
			"Send your friends the new one. They keep what they have fetched.")
	}
	home.NoteSharedByLink()
	s.host.advertise = site.Seed
	s.host.shared = true
	s.host.offer = s.pack
	return runHost(ctx, env, s.host, func(ctx context.Context, h *hosted) error {
		router.FollowPauses(h.tracker.Host().Paused)
		if model != "" {
			err := s.reading(ctx, model, func(ctx context.Context) error {
				m, err := s.publisher.publish(ctx, folder, model)
				if err == nil {
					env.note("Published %s.", m.Name)
				}
				if err == nil && m.Engine == manifest.EngineLlama && env.node.engine.isMissing() {
					env.note("Your friends will need npm to download llama.cpp. To spare them that, run `kestrel engine install`, and share again.")
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return s.announce(ctx, h, folder, site)
	})
}

// reading runs a task that reads a model. A pause ends it if the model is on a web server.
func (s *sharer) reading(ctx context.Context, model string, task func(context.Context) error) error {
	if httprange.IsRemote(model) {
		return s.env.whileUnpaused(ctx, task)
	}
	return task(ctx)
}

// askWhetherInitMadeIt returns a function that asks the operator whether kestrel init made the swarm. That returns false if
// there is no terminal.
func (s *sharer) askWhetherInitMadeIt(ctx context.Context) func() bool {
	return func() bool {
		if !s.env.canAsk() {
			return false
		}
		answer, _ := s.env.ask(ctx, "Anyone who finds this machine's port can work out this swarm's public invite, so Kestrel is about to revoke that for good, "+
			"and to print a new link.\nDid you make the swarm with `kestrel init`, and want it to stay open to everyone? [y/N] ")
		return strings.HasPrefix(answer, "y")
	}
}

// pack makes an archive of this program, and of llama.cpp if that is installed, for the swarm's page to offer.
func (s *sharer) pack() (release.Offer, error) {
	program, err := os.Executable()
	if err != nil {
		return release.Offer{}, err
	}
	engineDir, _ := libs.Find(s.env.node.engine.dir) // If llama.cpp is missing, a friend's first chat says how to install it.
	return release.Pack(s.env.dir.PackedRelease(), program, engineDir)
}

// tellChecksums prints the checksums of the archives that the link's page offers, for the message that has the link. If they
// are not ready, it prints them when they are.
func (s *sharer) tellChecksums(ctx context.Context, h *hosted) {
	offered := make(chan release.Offer, 1)
	go func() {
		// An offer from --releases may be on a web server, which is not asked during a pause.
		for s.host.releases != "" && h.tracker.Host().Paused() {
			if !ctxtime.Sleep(ctx, time.Second) {
				return
			}
		}
		offered <- h.offer()
	}()
	tell := func(offer release.Offer) {
		if len(offer.Archives) == 0 {
			return
		}
		text := "\nSend this with the link. Its page is plain HTTP, so only your message can show that a download is genuine.\n\n" +
			"Before you run the download, check that its SHA-256 checksum is:"
		for _, archive := range offer.Archives {
			text += "\n" + archive.SHA256 + "  " + archive.Name
		}
		s.env.note("%s", text)
	}
	select {
	case offer := <-offered:
		tell(offer)
	case <-time.After(time.Second):
		s.env.note("\nThe checksum of the download is not ready yet. It will be printed here, for you to send with the link.")
		go func() {
			select {
			case offer := <-offered:
				tell(offer)
			case <-ctx.Done():
			}
		}()
	}
}

// announce prints the link, and what the operator should know about it.
func (s *sharer) announce(ctx context.Context, h *hosted, folder *publish.Folder, site outside.Site) error {
	env := s.env
	c, err := folder.Catalog()
	if err != nil {
		return err
	}
	invite, err := folder.NamedInvite(publish.ShareInvite)
	if err != nil {
		return err
	}
	if err := hosting.AwaitCatalog(ctx, h.tracker, folder); err != nil {
		return err
	}
	link := invite.Link(site.Tracker)
	env.note("\nSend your friends this link. Whoever has it can join.\n")
	if err := env.report(map[string]string{"link": link, "url": h.page.URL()}, func(w io.Writer) { fmt.Fprintln(w, link) }); err != nil {
		return err
	}
	s.tellChecksums(ctx, h)
	if !c.Closed {
		env.note("\nThis swarm was made by an earlier version's `kestrel init`, so anyone who finds its port can join too, until you run `kestrel invite --revoke public`.")
	}
	env.note("\n%s\n", site.Outlook)
	if site.Local != "" {
		env.note("`kestrel run LINK` also works on your home network. But a browser on that network may need this link instead:\n%s\n", invite.Link(site.Local))
	}
	env.note("Watch the swarm at %s. Ctrl-C stops it, and `kestrel share` starts it again.", h.page.URL())
	awaitStop(ctx, env, h.tracker)
	return nil
}
