package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrReplaced means that the operator has moved the swarm's server, and this is the one that was left behind.
var ErrReplaced = errors.New("this server's name leads to another machine, whose signed catalogue has retired this one's seed; " +
	"shut this server down, or, to move back, restore the other one's backup here")

// successorInterval is how often a tracker looks at where its own name leads.
const successorInterval = 20 * time.Second

// YieldToSuccessor has the tracker of an operator's server visit its own host name from now on, and stop answering once another
// machine answers there with a catalogue that retires this server's seed. The two trackers have one key and one listed
// address, so nothing else tells the old one that it is old.
//
// Both signs are needed. A name that leads elsewhere may be a mistake or an attack. A catalogue alone may be the work of a thief of
// the signing key, and the operator needs the tracker in order to overrule that.
func (t *Tracker) YieldToSuccessor(operator *publish.Folder, isOwnSeed func(wire.PeerID) bool) {
	t.tasks.Go(func() {
		for !t.hasSuccessor(operator, isOwnSeed) {
			if !ctxtime.Sleep(t.ctx, successorInterval) {
				return
			}
		}
		t.log.Error("this tracker has stopped serving", "reason", ErrReplaced)
		t.markReplaced()
		t.SetPaused(ErrReplaced.Error())
	})
}

// Replaced returns a context that ends, with ErrReplaced as its cause, when the tracker stops answering because it has a successor.
func (t *Tracker) Replaced() context.Context { return t.replaced }

// hasSuccessor visits the tracker's own name, and reports whether the catalogue there retires this server's seed. The tracker takes
// any newer catalogue that it finds, so that it confirms no replaced model even if the operator has retired nothing.
func (t *Tracker) hasSuccessor(operator *publish.Folder, isOwnSeed func(wire.PeerID) bool) (found bool) {
	own, err := operator.Catalog()
	if err != nil {
		return false
	}
	for _, envelope := range t.visitOwnName(operator) {
		theirs, err := catalog.Verify(envelope, own.Root)
		if err != nil {
			continue
		}
		_, _ = t.metadata.Offer(envelope) // One that cannot be saved is in force all the same.
		found = found || slices.ContainsFunc(own.Seeds, func(id wire.PeerID) bool { return isOwnSeed(id) && retiresSeed(theirs, own, id) })
	}
	return found
}

// retiresSeed reports whether theirs has removed a seed that own lists. A catalogue from before the seed was added has not.
func retiresSeed(theirs, own catalog.Catalog, seed wire.PeerID) bool {
	inForce := !own.Follows(theirs) && !own.Retires(theirs.Charter)
	removed := theirs.Follows(own) || slices.Contains(theirs.BannedPeers, seed)
	return inForce && removed && !slices.Contains(theirs.Seeds, seed)
}

// visitOwnName returns the catalogues of whatever has this tracker's key at its host name. It returns none if that is this very
// tracker, which knows the visitor by an id that is made for the visit.
func (t *Tracker) visitOwnName(operator *publish.Folder) (envelopes [][]byte) {
	invite, err := operator.Invite()
	own := slices.IndexFunc(invite.Trackers, func(p wire.Peer) bool { return p.ID == t.Self().ID })
	if err != nil || own < 0 || t.host.Paused() {
		return nil
	}
	named := invite.Trackers[own]
	named.Addrs = slices.DeleteFunc(named.Addrs, func(addr string) bool { return !HasHostName(addr) })
	if len(named.Addrs) == 0 {
		return nil
	}
	invite.Trackers = []wire.Peer{named}

	heard := t.visitAnother(invite, catalog.NewSigner())
	// The other machine may have revoked this folder's invite, or banned this network. It always admits the signing key.
	if signer, err := operator.Signer(); err == nil && heard.Denial != nil {
		heard = t.visitAnother(invite, signer)
	}
	return heard.Envelopes
}

// visitAnother asks an invite's trackers for their catalogues, and hears nothing if the visitor turns up at this very tracker.
func (t *Tracker) visitAnother(invite catalog.Invite, visitor catalog.Signer) Heard {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	endIfOwnVisit := func(id wire.PeerID) {
		if id == wire.PeerID(visitor.Key()) {
			cancel()
		}
	}
	t.onPeer.Store(&endIfOwnVisit)
	defer t.onPeer.Store(nil)
	go cancelAtPause(ctx, cancel, t.host)
	heard, _ := AskCatalogs(ctx, invite, visitor) // A machine that cannot open a socket hears nothing.
	if ctx.Err() != nil {
		return Heard{}
	}
	return heard
}

// HasHostName reports whether a host:port has a name, and not an IP address.
func HasHostName(addr string) bool {
	_, err := netip.ParseAddrPort(addr)
	return err != nil
}
