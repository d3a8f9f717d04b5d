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
	// own returns this home's addresses. It looks up names, and so is not called until somebody has connected.
	own  func() []netip.Addr
	said sync.Map
}

// NewWitness returns a Witness for a swarm that has the given trackers. It prints its messages with note.
func NewWitness(ctx context.Context, trackers []wire.Peer, note func(format string, args ...any)) *Witness {
	return &Witness{note: note, own: sync.OnceValue(func() []netip.Addr {
		own := ownIPs()
		// With hairpin NAT, connections from inside the home seem to come from its public address, so that address proves
		// nothing.
		for _, t := range trackers {
			own = append(own, lookUp(ctx, t.Addrs[0]))
		}
		return own
	})}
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
	if _, said := w.said.Load(text); said || !network.IsPublic(from) {
		return
	}
	// Neither a name server nor a terminal that blocks may delay the incoming connection.
	go func() {
		if slices.Contains(w.own(), from) {
			return
		}
		if _, said := w.said.LoadOrStore(text, true); !said {
			w.note("%s", text)
		}
	}()
}
