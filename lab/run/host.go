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

// host is the machine of one planned node, through all the lives of its process.
type host struct {
	*plan.Node
	dir     string
	process *process // nil while it is down

	arrived bool
	gone    bool // it will never run again
	crashed bool
	holds   int            // how many faults keep it from restarting
	chores  []func() error // work on its disk, to be done once it is down
	working bool           // a chore is in progress
	cuts    int            // how many cuts it is a victim of
	rate    float64        // of its link, relative to the plan's

	turns   []turn
	outages []outage
	cost    report.Cost

	errandBytes int64 // fetched for others, by its own count; only on opaque links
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
