package outside

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Witness tells the operator when a connection from the Internet first proves that the tracker or the seed is reachable.
// It prints each message only once.
type Witness struct {
	note func(format string, args ...any)
	own  []netip.Addr
	said sync.Map
}

// NewWitness returns a Witness for a swarm that has the given trackers. It prints its messages with note.
func NewWitness(ctx context.Context, trackers []wire.Peer, note func(format string, args ...any)) *Witness {
	w := &Witness{note: note, own: ownIPs()}
	// With hairpin NAT, connections from inside the home seem to come from its public address, so that address proves
	// nothing.
	for _, t := range trackers {
		w.own = append(w.own, lookUp(ctx, t.Addrs[0]))
	}
	return w
}

// AtTracker records an incoming connection on the tracker's port.
func (w *Witness) AtTracker(from netip.Addr, _ network.Path) {
	w.say(from, "Somebody on the Internet has reached this swarm.")
}

// AtSeed records an incoming connection to the seed.
func (w *Witness) AtSeed(from netip.Addr, path network.Path) {
	if path == network.Relayed {
		w.say(from, "Somebody could reach the seed only through the tracker's relay, which is slow. "+
			"Check that the seed's port (usually 4101) is open, for TCP and UDP.")
	} else {
		w.say(from, "Somebody on the Internet has reached the seed, so its port is open too.")
	}
}

func (w *Witness) say(from netip.Addr, text string) {
	if !network.IsPublic(from) || slices.Contains(w.own, from) {
		return
	}
	if _, said := w.said.LoadOrStore(text, true); !said {
		go w.note("%s", text) // A terminal that blocks must not delay the incoming connection.
	}
}
