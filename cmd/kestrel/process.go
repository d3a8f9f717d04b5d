package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/cli/maxprocs"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// process is a command that runs a volunteer's nodes. It holds the data folder, keeps the nodes within their
// owner's limits, and implements control.Process so that other commands can change those.
type process struct {
	app      *app
	invite   catalog.Invite
	log      *slog.Logger
	enforcer *limits.Enforcer
	lock     io.Closer
	stop     context.CancelFunc

	mu    sync.Mutex // guards the app's flags and limits too
	donor *node.Node // nil unless one has started
}

// newProcess takes the data folder. The context that it returns also ends when another command asks for a stop.
func (a *app) newProcess(ctx context.Context, log *slog.Logger) (*process, context.Context, error) {
	invite, err := a.invite()
	if err != nil {
		return nil, nil, err
	}
	lock, err := node.Lock(a.dataDir)
	if err != nil {
		return nil, nil, err
	}
	enforcer, err := limits.Open(filepath.Join(a.dataDir, trafficFile), a.limits, log)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	ctx, stop := context.WithCancel(ctx)
	go maxprocs.Adapt(ctx)
	return &process{app: a, invite: invite, log: log, enforcer: enforcer, lock: lock, stop: stop}, ctx, nil
}

// Close gives the data folder up. The nodes must have been closed.
func (p *process) Close() error {
	p.stop()
	p.enforcer.Close()
	return p.lock.Close()
}

// start starts a donor or a chatter. A donor's copies are promised to others and a chatter's come and go, so a
// process that does both has a node for each.
func (p *process) start(ctx context.Context, role wire.Role) (*node.Node, error) {
	p.mu.Lock()
	cfg := p.app.nodeConfig(role, p.invite, p.log)
	cfg.SiblingDir = p.app.nodeDir(wire.Donor)
	if role == wire.Donor {
		cfg.SiblingDir = p.app.nodeDir(wire.Chatter)
	}
	if p.donor != nil {
		cfg.Sibling, cfg.Listen = p.donor, ""
	}
	p.mu.Unlock()

	n, err := p.enforcer.Start(ctx, cfg)
	if role == wire.Donor {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.donor = n
	}
	return n, err
}

// offer lets other commands reach the process, and its chatter unless that is nil, until the server is closed.
// A failure is no reason to withhold what is on the disk, so it then returns nil.
func (p *process) offer(chatter func() (control.Chatter, error)) *control.Server {
	server, err := control.Offer(p.app.dataDir, p.invite.Root[:], p, chatter)
	if err != nil {
		p.log.Warn("other commands cannot use this data folder until Kestrel is restarted", "error", err)
	}
	return server
}

func (p *process) Status(context.Context) (control.Status, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := control.Status{Command: p.app.cmd.Name(), Settings: settings.Given(p.app.cmd.Flags()), Traffic: p.enforcer.Status()}
	status.Build = buildVersion()
	if p.donor != nil {
		status.DonatedBytes, _ = p.donor.Store().Usage()
		status.ShutOut = p.donor.ShutOut()
		status.ExcessBytes = p.donor.Donor().ExcessBytes()
	}
	return status, nil
}

// Change takes an empty value for the default.
func (p *process) Change(_ context.Context, name, value string, force bool) (applied bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	flag := p.app.cmd.Flags().Lookup(name)
	live := []string{"disk", "cache", "headroom", "max-upload", "max-download", "monthly-cap", "quiet-hours", "paused", "no-idle-fetch", "no-fill"}
	switch {
	case flag == nil || !slices.Contains(live, name):
		return false, nil
	case name == "disk" && value == "":
		return false, errors.New("a donor is running; `kestrel leave` ends that, and gives the disk back")
	}
	flag.Changed = value != ""
	if value == "" && name != "quiet-hours" {
		value = cmp.Or(flag.DefValue, "0")
	}
	if err := flag.Value.Set(value); err != nil {
		return false, err
	}
	p.enforcer.Set(p.app.limits)
	if force && p.donor != nil {
		p.donor.Donor().Force()
	}
	return true, nil
}

func (p *process) Stop(context.Context) error {
	p.stop()
	return nil
}
