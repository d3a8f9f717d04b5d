// Package monitor serves a node's Prometheus metrics and its health check. It reads only figures that nodes keep anyway, and
// only on request, so it costs nothing unless it is used.
package monitor

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Nodes returns the nodes that a process is running now. No two of them have the same role.
type Nodes func() []node.Member

// Always returns a Nodes for a process whose set of nodes never changes.
func Always(nodes ...node.Member) Nodes { return func() []node.Member { return nodes } }

// Mount adds /metrics and /healthz to mux.
func Mount(mux *http.ServeMux, nodes Nodes) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collector(nodes),
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", health(nodes))
}

// health serves /healthz. It answers 200 if every node can do its whole job, and otherwise 503 with a list of problems.
// Restarting the node fixes none of those problems.
type health Nodes

func (h health) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	problems := Problems(h()...)
	w.Header().Set("Content-Type", "application/json")
	if len(problems) > 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"ok": len(problems) == 0, "problems": problems})
}

// Problems says why each of some nodes cannot do its whole job. It leaves out those that can.
func Problems(nodes ...node.Member) []string {
	problems := []string{}
	for _, n := range nodes {
		if problem := problemOf(n); problem != "" {
			problems = append(problems, n.Self().Role.String()+": "+problem)
		}
	}
	return problems
}

// problemOf says why a node cannot do its whole job, or returns "" if it can.
func problemOf(member node.Member) string {
	switch n := member.(type) {
	case *node.Tracker:
		switch split := n.Split(); {
		case n.Replaced().Err() != nil:
			return node.ErrReplaced.Error()
		case n.Host().Paused():
			return "this node is paused by its owner's settings"
		case !n.Listed() && slices.Contains(n.Metadata().Catalog().BannedPeers, n.Self().ID):
			return "catching up with the swarm, which has banned this tracker's key; after `kestrel rotate-key --stolen-folder`, restart it so that it uses its new one"
		case !n.Listed():
			return "catching up with the swarm, which does not list this tracker; add it with `kestrel trackers --add`"
		case split != nil:
			return split.Error()
		case !n.Tracker().Status().Ready:
			return "catching up with the swarm: waiting for donors to report what they hold"
		}
	case *node.Seed:
		// The swarm's catalogue may not list the tracker of a folder that is behind, and that is then why none answers.
		if errors.Is(n.CheckOperator(), publish.ErrBehind) {
			return publish.ErrBehind.Error() + "; `kestrel catch-up --dry-run` shows them. If they are yours, run `kestrel catch-up`, and otherwise `kestrel rotate-key --stolen`"
		}
		return cmp.Or(problemOfPeer(n.Peer), problemOfSeed(n))
	case *node.Donor:
		return cmp.Or(problemOfPeer(n.Peer), problemOfDonor(n))
	case *node.Chatter:
		return problemOfPeer(n.Peer)
	}
	return ""
}

func problemOfPeer(n *node.Peer) string {
	switch {
	case n.Paused() != nil:
		return "this node is paused by its owner's settings"
	case n.TrackerClient().Connected() == 0:
		return cmp.Or(n.ShutOut(), "no tracker answers")
	}
	return ""
}

func problemOfDonor(n *node.Donor) string {
	if standing := n.Donor().Stats().Standing; standing != wire.Keeping {
		return standing.String() + ", so its copies do not count"
	}
	if n.Store().Writes.Err() != nil {
		return "the disk refuses writes, so this donor takes no new slices"
	}
	return ""
}

// problemOfSeed returns what is wrong with a seed, or "". It names no files, since the health check may be public; the log
// names them.
func problemOfSeed(n *node.Seed) string {
	switch err := n.CheckOperator(); {
	case err != nil && !errors.Is(err, publish.ErrBehind):
		return "the operator's catalogue cannot be read"
	case !n.Metadata().Catalog().IsOperator(n.Self().ID):
		return "the swarm's catalogue does not list this seed, so nobody uses it; the log says why"
	case n.LacksRecords():
		return "the files with a model's hashes are damaged or missing; publish it again"
	case n.Origin().Damaged() > 0:
		return "some slices are damaged or missing; restore the model's files"
	case len(n.WebProblems()) > 0:
		return "a model's web server no longer gives it; `kestrel status` on this machine says which, and why"
	}
	return ""
}
