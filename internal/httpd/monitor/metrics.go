package monitor

import (
	"math"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

type collector Nodes

// Describe sends no descriptions, since the set of metrics depends on the node's role.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, n := range c() {
		scrape{out, prometheus.Labels{"role": n.Self().Role.String()}}.node(n)
	}
}

func (s scrape) node(n node.Member) {
	s.add("healthy", "1 if /healthz finds no problem, and otherwise 0.", oneIf(problemOf(n) == ""))
	s.add("catalog_version", "The version of the catalogue in use.", float64(n.Metadata().Catalog().Version))
	s.add("relayed_bytes_total", "Bytes that this node has relayed for peers that cannot connect to each other directly.", float64(n.RelayedBytes()))
	switch n := n.(type) {
	case *node.Tracker:
		s.swarm(n.Tracker())
		s.gifts(n.Gifts())
	case *node.Seed:
		s.peer(n.Peer)
		s.add("damaged_slices", "Slices whose files on the seed have changed or are missing.", float64(n.Origin().Damaged()))
	case *node.Donor:
		s.peer(n.Peer)
		s.store(n.Store())
		s.donor(n)
	case *node.Chatter:
		s.peer(n.Peer)
		s.store(n.Store())
	}
}

func (s scrape) peer(n *node.Peer) {
	s.add("trackers", "Trackers that this node is connected to.", float64(n.TrackerClient().Connected()))
	s.add("stand_ins", "Seeds and donors that this node is using in place of the trackers.", float64(n.StandIns()))
	s.traffic(n.Stats())
}

func (s scrape) store(store *store.Store) {
	used, capBytes := store.Room.Usage()
	s.add("store_slices", "Slices that have been verified and synced to disk.", float64(store.Len()))
	s.add("store_bytes", "Bytes of weights on disk, plus the room reserved for weights that are arriving.", float64(used))
	if capBytes < math.MaxInt64 {
		s.add("store_cap_bytes", "The limit on the bytes of weights that this node keeps.", float64(capBytes))
	}
}

func (s scrape) donor(n *node.Donor) {
	stats := n.Donor().Stats()
	s.add("donor_orders", "Orders from the trackers that this donor has accepted and not yet finished.", float64(stats.Orders))
	for outcome, count := range map[string]int64{"stored": stats.Stored, "evicted": stats.Evicted, "failed": stats.Failed} {
		s.add("donor_slices_total", "Slices that this donor has stored, evicted or failed to fetch on the trackers' orders.", float64(count), label{"outcome", outcome})
	}
}

// A scrape is one collection of one node's metrics.
type scrape struct {
	out  chan<- prometheus.Metric
	role prometheus.Labels
}

type label struct{ name, value string }

// add sends one metric. It is a counter if the name ends in _total, and otherwise a gauge.
func (s scrape) add(name, help string, value float64, labels ...label) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	var names, values []string
	for _, l := range labels {
		names = append(names, l.name)
		values = append(values, l.value)
	}
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("kestrel_"+name, help, names, s.role), kind, value, values...)
}

func (s scrape) traffic(stats exchange.Stats) {
	s.add("sent_bytes_total", "Bytes of weights sent to peers.", float64(stats.SentBytes))
	s.add("received_bytes_total", "Bytes of weights received.", float64(stats.ReceivedBytes))
	s.add("awaited_slices", "Slices that chats are waiting for.", float64(stats.AwaitedSlices))
	s.add("awaited_bytes", "Bytes still missing from the slices that chats are waiting for.", float64(stats.AwaitedBytes))
	for path, count := range stats.Paths {
		s.add("neighbours", "Peers that this node is connected to.", float64(count), label{"path", network.Path(path).String()})
	}
	for cause, wait := range stats.Waits {
		why := label{"cause", schedule.Cause(cause).String()}
		s.add("wait_seconds_total", "Time that chats have waited for weights.", wait.Time.Seconds(), why)
		s.add("wait_bytes_total", "Bytes of weights that arrived while chats were waiting.", float64(wait.Bytes), why)
	}
}

func (s scrape) swarm(t *tracker.Tracker) {
	status := t.Status()
	for _, c := range status.Peers {
		s.add("swarm_peers", "Peers that are connected to this tracker.", float64(c.Count), label{"peer_role", c.Role}, label{"reach", c.Reach})
	}
	s.add("swarm_donors", "Donors whose copies count toward the three that each slice needs.", float64(status.Donors))
	s.add("swarm_newcomers", "New donors that are on probation, whose copies do not count yet.", float64(status.Newcomers))
	s.add("swarm_uncounted_donors", "Donors that are past their probation, but whose copies do not count, because the operator has not enrolled them.", float64(status.Uncounted))
	s.add("swarm_suspects", "Peers that have failed an audit.", float64(status.Suspects))
	turnaways := t.Turnaways()
	for how, count := range map[string]int64{"refused": turnaways.Refused, "displaced": turnaways.Displaced} {
		s.add("swarm_turned_away_total", "Times that a peer was turned away because this tracker was full.", float64(count), label{"how", how})
	}
	s.add("swarm_disk_bytes", "Disk given by donors.", float64(status.DiskBytes))
	s.add("swarm_free_bytes", "Disk given by donors and not yet used.", float64(status.FreeBytes))
	s.add("swarm_orders", "Copies of slices that donors have been told to fetch, and have not finished.", float64(status.Orders))
	s.add("swarm_seed_bytes_per_second", "The upload rate that the seeds report.", float64(t.SeedBytesPerS()))
	s.claims(status.Claims)
	if !status.Ready && !t.WaitedInVain() {
		return // The tracker's counts of copies are too low until donors have reported, and would set off false alerts.
	}
	s.add("swarm_lacking_bytes", "Disk that donors must add for every model to have its copies.", float64(status.Lack.Bytes))
	for _, m := range status.Staged {
		s.add("staged_least_copies", "The number of copies that donors hold of a staged model's rarest slice.", float64(m.MinCopies), label{"model", m.Name})
	}
	for _, m := range status.Models {
		model := label{"model", m.Name}
		s.add("model_slices", "Slices in a model.", float64(m.Slices), model)
		s.add("model_least_copies", "The number of copies that donors hold of a model's rarest slice.", float64(m.MinCopies), model)
		for cause, count := range m.ByCause {
			s.add("model_slices_at_risk", "Slices of which donors hold fewer than three copies.", float64(count),
				model, label{"cause", wire.Cause(cause).String()})
		}
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
