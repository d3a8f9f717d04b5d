//go:build unix

package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// trackerPage returns what the tracker serves at a path.
func (s *swarm) trackerPage(t *testing.T, path string) string {
	response, err := http.Get(s.tracker.URL + path)
	return fetch(t, response, err)
}

func TestTheOperatorSeesAStarvedChatButNoPrivateOne(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	s.seed = s.operator.daemon("seed", "--listen", s.operator.ip+":0", "--max-upload", "128kbit")
	s.volunteer().beginChat("--private")
	s.volunteer().beginChat()
	s.await("a chat has been late for longer than two heartbeats", func(status wire.Status) bool {
		c := status.Claims
		if c.WaitingChats > 1 {
			t.Fatal("the private chat has been reported")
		}
		return c.MedianLateMs > 2*wire.Heartbeat.Milliseconds() && c.P99LateMs == c.MedianLateMs && c.SentBytesPerS > 0
	})
	eventually(t, "the command and the metrics show it", func() bool {
		metrics := s.trackerPage(t, "/metrics")
		return strings.Contains(s.operator.run("status"), "Chats waiting for weights: 1, late by") &&
			strings.Contains(metrics, `kestrel_swarm_claimed_waiting_chats{role="tracker"} 1`)
	})
}

func TestASeedWithNoLimitShowsItsUpload(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	// A pull may span several heartbeats, so their figures are added up. It is repeated in case the test has missed one.
	eventually(t, "the tracker knows that the seed has sent the model once", func() bool {
		pull := s.volunteer().begin("pull", "--all", model)
		var models, last float64
		var quietFrom time.Time
		eventually(t, "the pull has ended, and the seed has reported since", func() bool {
			_, figure, _ := strings.Cut(s.trackerPage(t, "/metrics"), `kestrel_swarm_seed_bytes_per_second{role="tracker"}`)
			var bytesPerS float64
			_, err := fmt.Sscan(figure, &bytesPerS)
			check(t, err)
			if bytesPerS != last {
				models += bytesPerS * wire.Heartbeat.Seconds() / modelBytes
				last = bytesPerS
			}
			if quietFrom.IsZero() && pull.hasExited() {
				quietFrom = time.Now()
			}
			return !quietFrom.IsZero() && time.Since(quietFrom) > 2*wire.Heartbeat
		})
		pull.succeed()
		return 0.8 < models && models < 1.3
	})
}

func TestThousandsAreEnrolledAtOnceAndNamedOnlyToTheOperator(t *testing.T) {
	t.Parallel()
	const donors = 3000
	s := newReadySwarm(t)
	var names strings.Builder
	for i := range donors {
		fmt.Fprintf(&names, "friend-%04d\r\n", i)
	}
	list := filepath.Join(t.TempDir(), "donors.txt")
	check(t, os.WriteFile(list, []byte(names.String()+"Bad Name"), 0o600))
	s.operator.begin("enrol", "--from", list).fail("line 3001")
	check(t, os.WriteFile(list, []byte(names.String()), 0o600))
	var enrolled struct{ Invites map[string]string }
	s.operator.query(&enrolled, "enrol", "--from", list)
	invite := enrolled.Invites["friend-0007"]
	s.donor(4, "--join", invite)
	public := s.volunteer()
	eventually(t, "the donor has the model", func() bool {
		var status wire.Status
		public.query(&status, "status")
		return status.Enrolled == donors && status.Models[0].MinCopies == 1
	})
	s.seed.kill()
	public.beginChat().wantReply(s.want)

	eventually(t, "the operator sees what the donor has given", func() bool {
		var status struct {
			Gifts []node.Gift `json:"enrolled_donors"`
		}
		s.operator.query(&status, "status")
		if len(status.Gifts) != donors {
			return false
		}
		gift := status.Gifts[7]
		return gift.Name == "friend-0007" && gift.HeldBytes >= modelBytes && gift.SentBytes > 0 && !status.Gifts[8].Online
	})
	wantWords(t, s.trackerPage(t, "/metrics"), `kestrel_enrolled_online{donor="friend-0007",role="tracker"} 1`)
	wantWords(t, s.trackerPage(t, "/ui/state"), `"name":"friend-0007","online":true`)
	told, err := node.Status(t.Context(), s.invite, catalog.NewSigner())
	check(t, err)
	if len(told.Gifts) > 0 {
		t.Error("a member is told what each donor gives")
	}
}
