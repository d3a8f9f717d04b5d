//go:build linux

package nat

import (
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// throughADonor has a newcomer join when the tracker is dead, and chat when the seed is dead too. The
// only holder is behind NAT, so a donor that holds nothing must name it, and put the call through.
func throughADonor(s *swarm, chatterAt, holderAt *netns.Host, path string) {
	seedAt := s.open()
	seed := s.usual().start(seedAt, "seed", s.operator, "--advertise", net.JoinHostPort(seedAt.Addr.String(), peerPort))
	s.invite = strings.TrimSpace(output(s.t, s.program, "invite", "--data", s.operator))
	holder := s.donor(holderAt, "1GB")
	s.await("the holder has the model", func() bool { return s.tracker.metric("model_least_copies") == 1 })
	s.donor(s.open(), "5MB")
	s.awaitPeers("donor", "dialable", 1)

	check(s.t, s.tracker.process.Kill())
	s.await("the holder is attached to the seed and the other donor", func() bool { return holder.metric("stand_ins") == 2 })
	chatter := s.chatter(chatterAt)
	s.await("the seed has named the other donor to the chatter", func() bool {
		if resp, err := chatter.client.Get(chatter.url + "/v1/models"); err == nil {
			resp.Body.Close()
		}
		remembered, _ := filepath.Glob(filepath.Join(chatter.data, "chatter", "swarms", "*", "peers.json"))
		return len(remembered) > 0
	})
	check(s.t, seed.process.Kill())

	check(s.t, chatter.chat())
	if chatter.metric("neighbours", `path="`+path+`"`) != 1 {
		s.t.Errorf("the chatter has no %s path to the holder", path)
	}
}

func (s *swarm) donor(at *netns.Host, disk string) *node {
	return s.start(at, "donate", s.t.TempDir(), "--join", s.invite, "--headroom=0B", "--disk="+disk, "--no-relay")
}

func (s *swarm) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("never saw that %s", what)
		}
	}
}
