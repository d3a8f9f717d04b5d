//go:build unix

package test

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
)

func TestANodeLogsWhyItStops(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	// A child inherits the ignoring of SIGHUP, as under nohup, unless this process catches it.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	chatter := s.volunteer().daemon("serve")
	signal.Stop(hangups)

	leaver := s.volunteer().daemon("donate", "--disk", "1MB")
	leaver.on.run("leave", "--force")
	chatter.signal(syscall.SIGHUP)
	s.seed.signal(syscall.SIGINT)
	s.tracker.signal(syscall.SIGTERM)
	for reason, d := range map[string]*daemon{"another kestrel command": leaver, "SIGHUP": chatter, "SIGINT": s.seed, "SIGTERM": s.tracker} {
		d.succeed()
		wantWords(t, d.stderr.String(), "shutting down", reason)
	}
}
