package datadir

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// forwardSlowly passes connections on to target, and sends back 8 kB a second.
func forwardSlowly(t *testing.T, listener net.Listener, target string) {
	var forwarding sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		forwarding.Wait()
	})
	forwarding.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				return
			}
			forwarding.Go(func() {
				defer far.Close()
				io.Copy(far, near)
			})
			forwarding.Go(func() {
				defer near.Close()
				for buffer := make([]byte, 800); ; time.Sleep(100 * time.Millisecond) {
					n, err := far.Read(buffer)
					if _, gone := near.Write(buffer[:n]); err != nil || gone != nil {
						return
					}
				}
			})
		}
	})
}

func TestACatalogueThatIsSlowToArriveStopsAFolderThatIsBehind(t *testing.T) {
	t.Parallel()
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	server := Dir(t.TempDir())
	id, idErr := node.Identity(server.Node(wire.Tracker))
	uplink, err := net.Listen("tcp", "127.0.0.1:0")
	check(idErr, err)
	swarm, err := publish.Init(server.Operator(), []wire.Peer{{ID: id, Addrs: []string{uplink.Addr().String()}}}, nil)
	check(err)
	laptop := Dir(t.TempDir())
	check(os.CopyFS(laptop.Operator(), os.DirFS(server.Operator())))

	// These bans take 11 s to send, which is longer than a tracker that sends nothing is waited for.
	banned := make([]wire.PeerID, 1000)
	for i := range banned {
		rand.Read(banned[i][:])
	}
	check(swarm.Ban(banned, nil))
	invite, inviteErr := swarm.Invite()
	envelope, envelopeErr := swarm.Envelope()
	tracker, err := node.StartTracker(t.Context(), node.Config{DataDir: server.Node(wire.Tracker), Invite: invite, Listen: "127.0.0.1:0"})
	check(inviteErr, envelopeErr, err)
	defer tracker.Close()
	_, err = tracker.Metadata().Offer(envelope)
	check(err)
	forwardSlowly(t, uplink, tracker.Self().Addrs[0])

	folder, _, err := laptop.OpenOperatorWithSwarm(t.Context())
	check(err)
	if err := folder.TrustEveryone(true); !errors.Is(err, publish.ErrBehind) {
		t.Errorf("a change in a folder that lacks the bans gave %v", err)
	}
}
