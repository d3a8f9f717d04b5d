package hosting

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Limiter keeps an operator's tracker and seed within the owner's limits on traffic. It implements control.Process, so
// that kestrel config and kestrel pause can change those limits.
type Limiter struct {
	// Build names this program's release. It must be set before Add is called.
	Build string

	dir      datadir.Dir
	log      *slog.Logger
	enforcer *limits.Enforcer
	servers  []*control.Server

	// mu guards the values behind flags and limits, and seed.
	mu     sync.Mutex
	flags  *pflag.FlagSet
	limits *limits.Limits
	// seed is nil unless one has been added.
	seed webWatcher
}

// A webWatcher is a seed, alone or as PausedWith returns it.
type webWatcher interface{ WebProblems() []string }

// NewLimiter returns a Limiter that counts traffic in the file of the node with the given role. The flags fill in l.
func NewLimiter(dir datadir.Dir, role wire.Role, flags *pflag.FlagSet, l *limits.Limits, log *slog.Logger) (*Limiter, error) {
	// The count belongs to whichever process has the folder.
	if err := node.CheckFolder(dir.Node(role)); err != nil {
		return nil, err
	}
	own := dir.TrafficFileOf(role)
	enforcer := limits.Open(own, *l, log, dir.OtherTrafficFiles(own)...)
	return &Limiter{dir: dir, log: log, enforcer: enforcer, flags: flags, limits: l}, nil
}

// Paused returns why the nodes may not use the network, or "" if they may.
func (l *Limiter) Paused() string { return l.enforcer.Status().Paused }

// A Limited node is a tracker or a seed.
type Limited interface {
	limits.Subject
	node.Member
}

// Add puts a node that has just started under the limits, and lets other commands reach it through its folder.
func (l *Limiter) Add(n Limited) {
	role := n.Self().Role
	l.enforcer.Add(n, role)
	if seed, ok := n.(webWatcher); ok {
		l.mu.Lock()
		l.seed = seed
		l.mu.Unlock()
	}
	server, err := control.Offer(l.dir.Node(role), nil, l, nil)
	if err != nil {
		l.log.Warn("cannot open the socket through which other kestrel commands change this one's limits", "error", err)
	}
	l.servers = append(l.servers, server)
	l.giveFoldersBack()
}

// Close saves the count of traffic. The caller must have closed the nodes first.
func (l *Limiter) Close() error {
	for _, server := range l.servers {
		server.Close()
	}
	l.enforcer.Close()
	l.giveFoldersBack()
	return nil
}

// giveFoldersBack keeps nodes that were started with sudo from locking the data folder's owner out of theirs.
func (l *Limiter) giveFoldersBack() {
	durable.GiveToOwnerAbove(l.dir.Node(wire.Tracker))
	durable.GiveToOwnerAbove(l.dir.Node(wire.Seed))
}

// Status describes the process to another command.
func (l *Limiter) Status(context.Context) (control.Status, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	status := control.Status{Build: l.Build, Settings: settings.Given(l.flags), Traffic: l.enforcer.Status()}
	if l.seed != nil {
		status.WebProblems = l.seed.WebProblems()
	}
	return status, nil
}

// LiveSettings names the settings that a tracker and a seed take without a restart.
func LiveSettings() []string {
	return []string{"max-upload", "max-download", "monthly-cap", "quiet-hours", "paused"}
}

// Change applies a setting at once, or returns false if the setting needs a restart. An empty value means the default.
func (l *Limiter) Change(_ context.Context, name, value string, _ bool) (applied bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	flag := l.flags.Lookup(name)
	switch {
	case flag == nil || name == "listen":
		return true, nil // The setting is only for volunteers.
	case !slices.Contains(LiveSettings(), name):
		return false, nil
	}
	if err := settings.Change(l.flags, flag, value); err != nil {
		return false, err
	}
	l.enforcer.Set(*l.limits)
	return true, nil
}

// Stop refuses, because no volunteer's command may stop a swarm.
func (l *Limiter) Stop(context.Context) error {
	return errors.New("a tracker or a seed is stopped only by its own terminal or service")
}
