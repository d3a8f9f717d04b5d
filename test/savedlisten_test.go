//go:build unix

package test

import (
	"net"
	"testing"
)

func TestAChatDoesWithoutASavedAddressThatCannotBeUsed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.env = append(m.env, "KESTREL_LISTEN=") // The variable would outrank the saved setting.
	m.beginChat().wantReply(s.want)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer taken.Close()
	for _, addr := range []string{taken.Addr().String(), "192.0.2.1:4200"} {
		m.run("config", "listen", addr)
		m.beginChat().wantReply(s.want)
		m.beginChat("--listen", addr).fail("cannot listen")
	}
}
