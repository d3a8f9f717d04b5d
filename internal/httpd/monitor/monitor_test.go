package monitor

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func get(path string, nodes ...node.Member) (status int, body string) {
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	Mount(mux, Always(nodes...))
	mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w.Code, w.Body.String()
}

func TestEveryRoleIsMonitored(t *testing.T) {
	swarm := nodetest.New(t)
	donor := swarm.StartDonor(node.Config{DiskBytes: 1 << 20})
	chatter := swarm.StartChatter(node.Config{})
	await := func(path string, wantStatus int, want string, nodes ...node.Member) {
		t.Helper()
		swarm.Await(path+" to say "+want, func() bool {
			status, body := get(path, nodes...)
			return status == wantStatus && strings.Contains(body, want)
		})
	}
	all := []node.Member{swarm.Tracker, swarm.Seed, donor, chatter}

	await("/healthz", http.StatusOK, `"ok":true`, all...)
	for _, line := range []string{
		`kestrel_store_slices{role="donor"} 66`,
		`kestrel_store_bytes{role="donor"} 132000`,
		`kestrel_store_bytes{role="chatter"} 0`,
		`kestrel_model_least_copies{model="synthetic",role="tracker"} 1`,
		`kestrel_model_slices_at_risk{cause="too few donors",model="synthetic",role="tracker"} 66`,
		`kestrel_healthy{role="seed"} 1`,
	} {
		await("/metrics", http.StatusOK, line+"\n", all...)
	}
	_, metrics := get("/metrics", all...)
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("Prometheus's linter says %v, %v", problems, err)
	}

	if err := os.Truncate(swarm.File, 10); err != nil {
		t.Fatal(err)
	}
	swarm.Seed.Origin().ReadChunks(swarm.Model.Slice(3), 0, 1, nil)
	await("/healthz", http.StatusServiceUnavailable, "seed: some slices are damaged", swarm.Seed)

	swarm.Tracker.Close()
	await("/healthz", http.StatusServiceUnavailable, "chatter: no tracker answers", chatter)
	restarted := swarm.StartTracker(node.Config{})
	await("/healthz", http.StatusServiceUnavailable, "tracker: catching up", restarted)
}

func TestABannedNodeSaysSo(t *testing.T) {
	swarm := nodetest.New(t)
	chatter := swarm.StartChatter(node.Config{})
	if err := swarm.Operator.Ban([]wire.PeerID{chatter.Self().ID}, nil); err != nil {
		t.Fatal(err)
	}
	swarm.Await("/healthz to name the ban", func() bool {
		status, body := get("/healthz", chatter)
		return status == http.StatusServiceUnavailable && strings.Contains(body, "has banned this machine")
	})
}
