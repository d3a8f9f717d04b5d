//go:build linux

package strangers

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// What a private chat fetched must stay hidden when a later command has no --private, until it has been deleted.
func TestAPrivateChatStaysPrivate(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.publish("m", 1, small)
	dir := t.TempDir()
	// command runs a chatter on the folder, as one command would.
	command := func(private bool, use func(*node.Chatter)) {
		c := s.startChatter(node.Config{DataDir: dir, Private: private})
		defer c.Close()
		use(c)
	}
	converse := func(c *node.Chatter) {
		if _, _, err := chat(c, "m", "my salary is 63 thousand"); err != nil {
			t.Fatal(err)
		}
	}
	tellsAStranger := func(c *node.Chatter) bool {
		conn, err := s.stranger("127.9.0.1").Dial(t.Context(), c.Self(), network.Exchange, network.DialOptions{})
		if err != nil {
			return false
		}
		defer conn.Close()
		wire.Write(conn, &wire.Follow{Model: m.ID()})
		have := first[*wire.Have](conn)
		return have != nil && len(have.Whole) > 0
	}

	command(true, converse)
	for range 2 {
		command(false, func(c *node.Chatter) {
			if tellsAStranger(c) {
				t.Error("a stranger was told of the private chat's slices")
			}
		})
	}

	command(false, func(c *node.Chatter) { must(c.Remove(t.Context(), "m")) })
	command(false, converse)
	command(true, func(*node.Chatter) {})
	command(false, func(c *node.Chatter) {
		s.await("a chatter with no private slices shares again", func() bool { return tellsAStranger(c) })
	})
}
