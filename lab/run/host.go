//go:build linux

package run

import (
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
)

// host is the machine of one planned node. It outlasts the restarts of the node's process.
type host struct {
	*plan.Node
	dir string
	// process is the host's running process, or nil while the host is down.
	process *process

	arrived bool
	// gone means that the host will never run again.
	gone    bool
	crashed bool
	// holds is how many faults now keep the host from restarting.
	holds int
	// diskChanges lists the changes to the host's disk, such as a wipe, that are to be made once its process has ended.
	diskChanges []func() error
	// working means that one of the diskChanges is in progress on the host's disk.
	working bool
	// cuts is how many network partitions now cut the host off.
	cuts int
	// rate is the speed of the host's link as a multiple of the planned speed.
	rate float64

	turns   []turn
	outages []outage
	cost    report.Cost

	// relayedBytes is how much the node says that it has fetched on behalf of other peers. It is counted only on links that carry packets.
	relayedBytes int64
}

// turn is what is known of one of a chatter's turns.
type turn struct {
	begun  bool
	beganS float64
	end    *member.Note
}

// outage is a time for which a fault kept a process from chatting.
type outage struct{ fromS, toS float64 }

func newHost(n *plan.Node, dir string) *host {
	h := &host{Node: n, dir: dir, rate: 1}
	if n.Chat != nil {
		h.turns = make([]turn, len(n.Chat.Turns))
	}
	return h
}

func (h *host) storeDir() string         { return filepath.Join(h.dir, node.SlicesDir) }
func (h *host) snapshotDir() string      { return h.dir + ".snapshot" }
func (o Options) logPath(h *host) string { return o.path(logsDir, h.Name()+".log") }

// live reports whether an event can hit the host.
func (h *host) live() bool { return h.process != nil && !h.process.stopping }

// nextTurn is the number of the first turn that has not begun.
func (h *host) nextTurn() int {
	if i := slices.IndexFunc(h.turns, func(t turn) bool { return !t.begun }); i >= 0 {
		return i
	}
	return len(h.turns)
}

// chatting reports whether a turn of the host's may yet end. A host that an
// event holds down or paused is waited for as part of that event.
func (h *host) chatting() bool {
	switch {
	case h.Chat == nil || h.gone:
		return false
	case !h.arrived:
		return !h.Replacement
	default:
		return h.process != nil && h.process.pauses == 0 && !h.process.idle
	}
}

func (h *host) endOutages(nowS float64) {
	for i := range h.outages {
		h.outages[i].toS = min(h.outages[i].toS, nowS)
	}
}
