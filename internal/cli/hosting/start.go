package hosting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// InitSwarm makes the operator's folder, with this machine as the swarm's tracker and seed. A closed swarm has no
// public invite.
func InitSwarm(dir datadir.Dir, trackerAddrs []string, seedAddr string, closed bool) (folder *publish.Folder, _ error) {
	lock, err := dir.LockToInit()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if _, err := dir.OpenOperator(); errors.Is(err, publish.ErrNoSwarm) {
		if err := replaceEarlierSwarmsKeys(dir); err != nil {
			return nil, err
		}
	}
	trackerID, err := node.Identity(dir.Node(wire.Tracker))
	if err != nil {
		return nil, err
	}
	seedID, err := node.Identity(dir.Node(wire.Seed))
	if err != nil {
		return nil, err
	}
	trackers := []wire.Peer{trackerAt(trackerID, trackerAddrs...)}
	folder, err = publish.InitClosed(dir.Operator(), trackers, seedID, seedAddr, !closed)
	if err == nil {
		dir.SetLastSeed(seedID)
	}
	return folder, err
}

// StartTracker starts a tracker. Unless cfg says where to listen, the tracker takes the port that the invite gives for it.
// An unpaced tracker has donors make extra copies as fast as their links allow.
func StartTracker(ctx context.Context, cfg node.Config, unpaced bool) (*node.Tracker, error) {
	id, err := node.Identity(cfg.DataDir)
	if err != nil {
		return nil, err
	}
	port := strconv.Itoa(defaultTrackerPort)
	for _, t := range cfg.Invite.Trackers {
		if t.ID == id && len(t.Addrs) > 0 {
			_, port, _ = net.SplitHostPort(t.Addrs[0])
		}
	}
	cfg.Listen = WithDefaultPort(cfg.Listen, port)
	n, err := node.StartTracker(ctx, cfg)
	if err == nil {
		n.Tracker().SetUnpaced(unpaced)
	}
	return n, err
}

// PortIfUnlisted returns the port for a tracker that runs beside this machine's seed, but is not in the invite. That is the
// port before the seed's, so that the seed keeps the one at which it is listed. It returns "" in any other case.
func PortIfUnlisted(dir datadir.Dir, invite catalog.Invite) string {
	id, err := node.Identity(dir.Node(wire.Tracker))
	listed := slices.ContainsFunc(invite.Trackers, func(t wire.Peer) bool { return t.ID == id })
	if err != nil || listed || len(invite.Seeds) == 0 {
		return ""
	}
	own := slices.IndexFunc(invite.Seeds, func(seed wire.Peer) bool { return seed.ID == dir.LastSeed() })
	return strconv.Itoa(int(portOf(invite.Seeds[max(own, 0)].Addrs[0])) - 1)
}

// StartSeed starts the seed of the swarm that is run from dir, and ignores cfg.Invite. Once the seed is sure to run, it
// signs the seed's id into the catalogue if that lacks it. If advertise is not empty, it signs that in as the seed's
// address. If cfg.Listen has no port, the seed takes the one that the catalogue gives for it.
func StartSeed(ctx context.Context, dir datadir.Dir, cfg node.Config, advertise string) (*node.Seed, error) {
	if checked, err := WithPort(advertise); advertise != "" && (err != nil || checked != advertise) {
		return nil, fmt.Errorf("--advertise needs a host and a port, such as swarm.example.org:4101, and not %q", advertise)
	}
	folder, swarm, err := dir.OpenOperatorWithSwarm(ctx)
	if err != nil {
		return nil, err
	}
	swarm.AskOnlyIf(func() bool { return cfg.Paused == "" })
	c, err := folder.Catalog()
	if err != nil {
		return nil, err
	}
	id, err := node.Identity(cfg.DataDir)
	if err != nil {
		return nil, err
	}
	formerly := formerSeed(dir, c, id)
	mayBeSecond := formerly != wire.PeerID{} && advertise != "" && advertise != c.SeedAddrs[formerly]
	ranHere := formerly == dir.LastSeed() && node.InUse(dir.Node(wire.Tracker))
	firstAnswers := mayBeSecond && !ranHere && cfg.Paused == "" && answersAt(ctx, c.SeedAddrs[formerly])
	isSecond := func() (bool, error) {
		if !mayBeSecond || firstAnswers {
			return firstAnswers, nil
		}
		return runsElsewhere(dir, c, swarm)
	}
	byHand := advertise
	unlistedFrom := folder.History.FormerSeedAddress(c, id) // Keeping the swarm's side of a fork unlists the seed of a move.
	listedAt := publish.SeedAddress(c, id, formerly, unlistedFrom)
	beside, _ := folder.History.TrackerBeside(c, listedAt)
	// Another tracker's machine may forward a port to this seed.
	if forwarded := listedAt == dir.AdvertisedSeed() && !dir.HasNode(wire.Tracker)(beside.ID) && c.IsOperator(beside.ID); !forwarded {
		advertise = cmp.Or(advertise, followTracker(folder, c, listedAt, cfg))
	}
	advertise = cmp.Or(advertise, unlistedFrom)
	addr := publish.SeedAddress(c, id, formerly, advertise)
	// With a ticket, a seed that the swarm does not list is still admitted, and so hears what its folder lacks.
	if cfg.Invite, err = folder.Invite(); err != nil {
		return nil, err
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.Hosting.TrackerMayBeLocal = true
	cfg.Hosting.OnThisMachine = dir.HasNode(wire.Chatter, wire.Donor)
	cfg.Hosting.Advertised = addr
	cfg.Listen = withSeedPort(cfg.Listen, addr)
	isHost := cfg.BesideTracker != wire.PeerID{}
	starting := &startup{folder: folder, log: cfg.Log, borneOut: cfg.NewSwarm, nonce: c.Nonce}
	enlist := func() error {
		if !slices.Contains(c.Seeds, id) || addr != c.SeedAddrs[id] {
			replaced := formerly
			second, err := isSecond()
			if err != nil {
				return err
			}
			if second {
				replaced = wire.PeerID{}
				cfg.Log.Warn("this is taken for a second seed, so the first stays listed and trusted; if that is gone, remove it",
					"command", fmt.Sprintf("kestrel seeds --remove %x", formerly[:]))
			}
			isServer := formerly == wire.PeerID{} && outlivesServer(ctx, c, id, cfg, swarm)
			if err := publish.ListSeedAs(folder, id, replaced, advertise, isServer); err != nil {
				return fmt.Errorf("cannot add this seed to the swarm's catalogue: %w", err)
			}
		}
		if listed, err := folder.Catalog(); err == nil && isHost && !listed.IsOperatorsSeed(id) {
			cfg.Log.Warn("this seed is taken for a spare, whose word confirms no catalogue; if the first server is gone for good, remove its seed",
				"command", fmt.Sprintf("kestrel seeds --remove %x", listed.Seeds[0][:]))
		}
		dir.SetLastSeed(id)
		if byHand != "" {
			dir.SetAdvertisedSeed(byHand)
		}
		return nil
	}
	// A seed has a new id when its key is lost, as after a restore. To sign then might fork the catalogue, so it first hears
	// from the swarm. One that cannot sign at all says so at once.
	_, noSigner := folder.Signer()
	_, undecided := isSecond()
	needNotHear := slices.Contains(c.Seeds, id) || byHand != ""
	enlistsNow := noSigner != nil || (undecided == nil && (needNotHear || hasHeardSwarm(folder)))
	if enlistsNow {
		cfg.Enlist = func() error {
			err := enlist()
			if errors.Is(err, publish.ErrBehind) { // The seed must run, because it is how a restored folder hears from the swarm.
				enlistsNow = false
				return nil
			}
			return err
		}
	}
	seed, err := node.StartSeed(ctx, cfg)
	if err != nil {
		return nil, err
	}
	seed.Go(func(ctx context.Context) { hearWhileShutOut(ctx, dir, seed) })
	if isHost {
		seed.Go(func(ctx context.Context) { starting.awaitWitnesses(ctx, seed) })
	}
	if isHost || !folder.MayBeOld() {
		takeSubmissions(ctx, starting, seed, func() bool { return signsForPublishers(dir, seed.Metadata().Catalog(), id) })
	}
	if enlistsNow {
		return seed, nil
	}
	cfg.Log.Warn("this seed has a new id or address, and signs that into the catalogue once the volunteers have had time to reconnect", "within", CatchUpPatience)
	swarm.AskOnlyIf(func() bool { return seed.Paused() == nil })
	seed.Go(func(ctx context.Context) {
		for deadline := time.Now().Add(CatchUpPatience); byHand == "" && !hasHeardSwarm(folder) && time.Now().Before(deadline); {
			if !ctxtime.Sleep(ctx, time.Second) {
				return
			}
			if seed.Paused() != nil {
				deadline = time.Now().Add(CatchUpPatience)
			}
		}
		// A tracker tells only listed seeds of a conflicting catalogue, and it is the seed that reports a folder as behind.
		for _, copied := range folder.Copies() {
			_, _ = seed.Metadata().Offer(copied.Envelope) // A forged one is dropped.
		}
		const retryAfter = 5 * time.Second
		var logged string
		for err := enlist(); err != nil; err = enlist() {
			if err.Error() != logged {
				logged = err.Error()
				cfg.Log.Error("nobody uses this seed yet; it goes on trying to sign itself in", "error", err)
			}
			if errors.Is(err, publish.ErrSeedBanned) || !ctxtime.Sleep(ctx, retryAfter) {
				return
			}
		}
	})
	return seed, nil
}

// hearWhileShutOut gives a seed that the trackers refuse the catalogues which this machine's tracker has saved, until ctx ends. It is
// the seed that reports a folder as behind, and one that was restored with a replaced key is sent no catalogue.
func hearWhileShutOut(ctx context.Context, dir datadir.Dir, seed *node.Seed) {
	for ctxtime.Sleep(ctx, time.Second) {
		if seed.ShutOut() == "" {
			continue
		}
		for _, path := range node.CatalogPaths(dir.Node(wire.Tracker)) {
			envelope, _ := os.ReadFile(path)
			_, _ = seed.Metadata().Offer(envelope) // One that is missing or forged is dropped.
		}
	}
}

// CatchUpPatience is how long the operator's side waits for a tracker to catch up. That takes 25 s from when the first donor has
// redialled, and never happens in a swarm that has no donor.
const CatchUpPatience = 40 * time.Second

// hasHeardSwarm reports whether some tracker has caught up with the swarm, or the folder is known to be behind it.
func hasHeardSwarm(folder *publish.Folder) bool {
	informed := func(c publish.Copy) bool { return c.Confirmed || c.Newest }
	return slices.ContainsFunc(folder.Copies(), informed) || folder.CheckCurrent() != nil
}

// followTracker returns the new address of a seed that is listed at addr, beside where some tracker is or was. That is beside
// the listed tracker that it runs with, or beside the same tracker's new address if the seed is to listen there. Otherwise it
// returns "".
func followTracker(folder *publish.Folder, c catalog.Catalog, addr string, cfg node.Config) string {
	if _, wasBeside := folder.History.TrackerBeside(c, addr); !wasBeside {
		return ""
	}
	for _, t := range c.Trackers {
		if t.ID == cfg.BesideTracker && len(t.Addrs) > 0 {
			return SeedBeside(t.Addrs[0])
		}
	}
	tracker, moved := folder.History.MovedFromBeside(c, addr)
	if !moved {
		return ""
	}
	beside := SeedBeside(tracker.Addrs[0])
	host, _, _ := net.SplitHostPort(beside)
	probe, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err == nil {
		_ = probe.Close() // It has accepted nothing.
	}
	listensThere := err == nil && portOf(withSeedPort(cfg.Listen, beside)) == portOf(beside)
	if listensThere {
		return beside
	}
	return ""
}

// AwaitCatalog waits until the seed has passed the folder's catalogue to the tracker, which is where newcomers get it.
func AwaitCatalog(ctx context.Context, tracker *node.Tracker, folder *publish.Folder) error {
	c, err := folder.Catalog()
	if err != nil {
		return err
	}
	if tracker.Host().Paused() {
		return nil // The seed passes the catalogue on when the pause ends.
	}
	ctx, cancel := context.WithTimeoutCause(ctx, time.Minute, errors.New("the seed cannot connect to the tracker on this machine; run again with --verbose to see why"))
	defer cancel()
	for received := range tracker.Metadata().Watch(ctx) {
		if received.Version >= c.Version {
			return nil
		}
	}
	return context.Cause(ctx)
}

// Interim returns the catalogue to announce in place of the folder's, and the models that it holds back, if the swarm cannot get
// those from this machine's seed. It returns no models if the folder's own catalogue can be announced.
func Interim(ctx context.Context, dir datadir.Dir, folder *publish.Folder) (envelope []byte, heldBack []string, _ error) {
	copies, passedOn := AwaitSeed(ctx, dir, folder)
	if passedOn {
		return nil, nil, nil
	}
	return folder.WithCopies(func() []publish.Copy { return copies }).Interim()
}

// AwaitSeed waits briefly for this machine's seed, if it is running, to tell the swarm of the folder's models, and reports
// whether it has. It also returns the swarm's copies of the catalogue.
func AwaitSeed(ctx context.Context, dir datadir.Dir, folder *publish.Folder) (_ []publish.Copy, passedOn bool) {
	// A seed that hangs or is paused still has its folder locked, so it is given a few seconds to show that it works.
	const patience = 6 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, _ := folder.Catalog() // The command fails by itself if it cannot read the catalogue.
	listsAll := func(copied publish.Copy) bool {
		return copied.Lists(c.Root, c.Models...) && copied.Stages(c.Root, c.Staged...)
	}
	isSeeds := func(copied publish.Copy) bool {
		return slices.Contains(node.CatalogPaths(dir.Node(wire.Seed)), copied.Path)
	}
	ownsTracker := slices.ContainsFunc(c.Trackers, func(t wire.Peer) bool { return dir.HasNode(wire.Tracker)(t.ID) })
	for {
		copies := folder.Copies()
		// If a tracker answers, or a listed one runs here, a catalogue that only the seed has is one that the seed has not passed on.
		answered := slices.ContainsFunc(copies, func(copied publish.Copy) bool { return copied.Path == "" })
		if answered || (ownsTracker && node.InUse(dir.Node(wire.Tracker))) {
			copies = slices.DeleteFunc(copies, isSeeds)
		}
		running := node.InUse(dir.Node(wire.Seed))
		if running && slices.ContainsFunc(copies, listsAll) {
			return copies, true
		}
		if !running || !ctxtime.Sleep(ctx, 50*time.Millisecond) {
			return copies, false
		}
	}
}
