// Package volunteer runs a volunteer's nodes, which are a chatter, a donor or both, in one process.
package volunteer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/maxprocs"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Config describes the command that runs a volunteer's nodes.
type Config struct {
	Dir    datadir.Dir
	Invite catalog.Invite
	Log    *slog.Logger
	// Command is the command's name, such as "serve".
	Command string
	// Build is the version of this program.
	Build string
	// Flags are the command's flags. The process sets them when another command changes a setting.
	Flags *pflag.FlagSet
	// Limits points to the owner's limits, which Flags fill in.
	Limits *limits.Limits
	// Reread brings Flags up to date with the saved settings. It is called once the data folder is locked.
	Reread func() error
	// Donate, unless it is nil, makes the command start donating disk of the given size.
	Donate func(size string) error
	// NodeConfig describes the node that has a role, as Flags stand at the time of the call.
	NodeConfig func(wire.Role) node.Config
}

// Process holds the data folder's lock, and keeps a volunteer's nodes within their owner's limits.
// It implements control.Process, so that other commands can change those limits.
type Process struct {
	cfg      Config
	enforcer *limits.Enforcer
	lock     io.Closer
	stop     context.CancelCauseFunc
	// until is when the process ends by itself, or is zero.
	until time.Time
	// maxProcessors is zero unless the donor is a large one.
	maxProcessors atomic.Int32

	// mu guards donor, chatter, cfg.Invite, and the values behind cfg.Flags and cfg.Limits.
	mu sync.Mutex
	// donor is nil until a donor has started.
	donor *node.Donor
	// chatter is nil until a chatter has started.
	chatter *node.Chatter
}

// Open locks the data folder, which it takes over from a LingerCommand. The context that it returns also ends when another command asks this one to stop.
func Open(ctx context.Context, cfg Config) (*Process, context.Context, error) {
	if _, err := EndLingering(ctx, cfg.Dir); err != nil {
		return nil, nil, err
	}
	lock, err := cfg.Dir.Lock()
	if err != nil {
		return nil, nil, err
	}
	if err := cfg.Reread(); err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	enforcer := limits.Open(cfg.Dir.TrafficFile(), *cfg.Limits, cfg.Log, cfg.Dir.OtherTrafficFiles(cfg.Dir.TrafficFile())...)
	ctx, stop := context.WithCancelCause(ctx)
	p := &Process{cfg: cfg, enforcer: enforcer, lock: lock, stop: stop}
	p.until, _ = ctx.Deadline()
	go maxprocs.Adapt(ctx, &p.maxProcessors)
	return p, ctx, nil
}

// Close unlocks the data folder. The caller must have closed the nodes first.
func (p *Process) Close() error {
	p.stop(nil)
	p.enforcer.Close()
	// A command that was run with sudo must not lock the folder's owner out of it.
	durable.GiveToOwnerAbove(p.cfg.Dir.Node(wire.Chatter))
	durable.GiveToOwnerAbove(p.cfg.Dir.Node(wire.Donor))
	return p.lock.Close()
}

// StartDonor starts a donor. A donor's copies are promised to the swarm, while a chatter's may be deleted at
// any time, so a process that has both roles runs a node for each.
func (p *Process) StartDonor(ctx context.Context) (*node.Donor, error) {
	p.mu.Lock()
	cfg := p.cfg.NodeConfig(wire.Donor)
	cfg.SiblingDir = p.cfg.Dir.Node(wire.Chatter)
	p.mu.Unlock()

	donor, err := p.startThriftily(ctx, cfg)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.donor = donor
	return donor, err
}

// StartChatter starts a chatter. If the process runs a donor, the two share their caps on upload and download.
func (p *Process) StartChatter(ctx context.Context) (*node.Chatter, error) {
	p.mu.Lock()
	cfg := p.cfg.NodeConfig(wire.Chatter)
	cfg.SiblingDir = p.cfg.Dir.Node(wire.Donor)
	cfg.OwnedByService = autostart.OwnedByService(string(p.cfg.Dir))
	cfg.Invite = p.cfg.Invite
	if p.donor != nil {
		cfg.Sibling = p.donor
		cfg.Listen = ""
	}
	p.mu.Unlock()

	chatter, err := p.enforcer.StartChatter(ctx, cfg)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chatter = chatter
	return chatter, err
}

// LazyChatter returns a chatter that starts when it is first used, so that a donor whose owner never chats pays nothing
// for it. It starts at once if it has something to fetch in the background, or the cache is over its cap.
func (p *Process) LazyChatter(ctx context.Context) *node.LazyChatter {
	lazy := node.NewLazyChatter(func() (*node.Chatter, error) {
		n, err := p.StartChatter(ctx)
		if err == nil {
			n.ResumeIdle()
		}
		return n, err
	})
	p.mu.Lock()
	preloads := len(p.cfg.NodeConfig(wire.Chatter).Preload) > 0
	p.mu.Unlock()
	if preloads || chatter.HasIdleGoals(p.cfg.Dir.Node(wire.Chatter), p.cfg.Invite.Root) || p.cfg.Dir.OverCache(p.cfg.Limits.Cache) {
		if _, err := lazy.Get(); err != nil {
			p.cfg.Log.Warn("cannot resume the background download of a model, or trim the cache", "error", err)
		}
	}
	return lazy
}

// OfferControl lets other commands reach this process until the server is closed. They can use its chatter too, unless
// chatter is nil. If the socket cannot be opened, the process is still useful, so OfferControl logs that and returns nil.
func (p *Process) OfferControl(chatter func() (control.Chatter, error)) *control.Server {
	server, err := control.Offer(string(p.cfg.Dir), p.cfg.Invite.Root[:], p, chatter)
	if err != nil {
		p.cfg.Log.Warn("cannot open the socket through which other kestrel commands use this one, so they cannot use this data folder until Kestrel is restarted", "error", err)
	}
	return server
}

// Traffic says how much this machine has sent and received, and whether its traffic is paused.
func (p *Process) Traffic() limits.Status { return p.enforcer.Status() }

// Status describes the process to another command.
func (p *Process) Status(context.Context) (control.Status, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := control.Status{Command: p.cfg.Command, Build: p.cfg.Build, Settings: settings.Given(p.cfg.Flags), Traffic: p.Traffic(), Until: p.until}
	if p.donor != nil {
		status.DonatedBytes, _ = p.donor.Store().Room.Usage()
		status.ShutOut = p.donor.ShutOut()
		status.ExcessBytes = p.donor.Donor().ExcessBytes()
		status.SacrificedSlices = p.donor.Donor().Sacrificed()
		if err := p.donor.Donor().Obstacle(); err != nil && status.ExcessBytes > 0 {
			status.Obstacle = err.Error()
		}
	}
	return status, nil
}

// Change applies a setting at once, or returns false if the setting needs a restart. An empty value means the default.
func (p *Process) Change(ctx context.Context, name, value string, force bool) (applied bool, _ error) {
	if name == DonateSetting && p.cfg.Donate != nil {
		err := p.BetweenReplies(ctx, func() error { return p.cfg.Donate(value) })
		return err == nil, err
	}
	if force || name == ShrinkSetting {
		return p.shrink(ctx, value, force)
	}
	return p.apply(name, value, false)
}

// apply is Change, but deletes nothing.
func (p *Process) apply(name, value string, force bool) (applied bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if name == InviteSetting {
		return p.useInvite(value)
	}
	flag := p.cfg.Flags.Lookup(name)
	defaultsPath, _ := p.cfg.Flags.GetString("defaults") // The path is empty for a command that lacks the flag.
	switch {
	case flag == nil || !slices.Contains(LiveSettings(), name):
		return false, nil
	case name == "disk" && value == "" && settings.Saved(defaultsPath, name) == "":
		return false, errors.New("the setting disk cannot be unset while a donor is running; to stop donating and free the disk, run `kestrel leave`")
	}
	if name == "disk" && !force && p.donor != nil {
		var size units.Bytes
		_ = size.Set(value) // A bad size stays zero, and is refused below.
		if err := p.donor.Donor().CheckCap(int64(size)); err != nil && size > 0 {
			return false, fmt.Errorf("disk cannot be set to %s, because %w", size, err)
		}
	}
	if name == "cache" {
		var size units.Bytes
		_ = size.Set(value) // A bad size stays zero, and is refused below.
		if err := p.cfg.Dir.CheckCache(size); err != nil {
			return false, err
		}
	}
	if err := settings.Change(p.cfg.Flags, flag, value); err != nil {
		return false, err
	}
	p.enforcer.Set(*p.cfg.Limits)
	return true, nil
}

// RepliesPatience is how long BetweenReplies waits. A client that has stopped reading could keep its reply in progress for ever.
const RepliesPatience = 10 * time.Minute

var errStillChatting = errors.New("a chat is still in progress, and this step would cut it off; try again when it has ended")

// BetweenReplies calls restart once no chat is in progress, and the last one's client has had a moment to get the end of its reply.
// No other chat begins afterwards, unless restart fails.
func (p *Process) BetweenReplies(ctx context.Context, restart func() error) error {
	p.mu.Lock()
	chatter := p.chatter
	p.mu.Unlock()
	if chatter == nil {
		return restart()
	}
	return whileHeld(ctx, chatter.HoldChats, restart)
}

func whileHeld(ctx context.Context, holdChats func(context.Context) (release func(), _ error), restart func() error) error {
	const moment = 200 * time.Millisecond
	ctx, cancel := context.WithTimeoutCause(ctx, RepliesPatience, errStillChatting)
	defer cancel()
	release, err := holdChats(ctx)
	if err != nil {
		return err
	}
	time.Sleep(moment)
	if err = restart(); err != nil {
		release()
	}
	return err
}

// LiveSettings returns the settings that Change applies at once.
func LiveSettings() []string {
	return []string{"disk", "cache", "headroom", "max-upload", "max-download", "monthly-cap", "quiet-hours", "paused", "no-idle-fetch", "no-fill"}
}

// DonateSetting is the name by which Change takes a size of disk that the process is to start donating.
const DonateSetting = "donate"

// InviteSetting is the name by which Change takes a new invite to the process's swarm.
const InviteSetting = "invite"

// useInvite has the nodes follow a new invite's trackers and seeds. It returns false if the invite has another ticket,
// because a node proves its ticket in every handshake, and so needs a restart to change it. The caller must hold p.mu.
func (p *Process) useInvite(text string) (applied bool, _ error) {
	invite, err := catalog.ParseInvite(text)
	if err != nil || invite.Root != p.cfg.Invite.Root {
		return false, err
	}
	if text != p.cfg.Invite.String() {
		p.cfg.Invite.Epoch = invite.Epoch
		p.cfg.Invite.Trackers = invite.Trackers
		p.cfg.Invite.Seeds = invite.Seeds
		if p.donor != nil {
			p.donor.FollowInvite(invite)
		}
		if p.chatter != nil {
			p.chatter.FollowInvite(invite)
		}
	}
	return invite.Ticket.Key() == p.cfg.Invite.Ticket.Key(), nil
}

// Stop ends the context that Open returned.
func (p *Process) Stop(context.Context) error {
	p.stop(interrupt.Reason("stopped by another kestrel command, such as leave"))
	return nil
}

// StopOther asks another process that has the data folder to stop, and waits up to a minute for it to unlock the folder.
func StopOther(ctx context.Context, dir datadir.Dir, other *control.Client) error {
	_ = other.Stop(ctx) // The process may exit before it answers, so only the lock tells whether it has stopped.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		lock, err := dir.Lock()
		if err == nil {
			return lock.Close()
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.Join(ctx.Err(), err)
		}
	}
}
