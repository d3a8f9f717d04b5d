package schedule

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASeedThatLacksOneModelIsStillAskedForOthers(t *testing.T) {
	l := newLone()
	d := l.download
	holders := Holders{l.Scheduler}
	seed := l.mesh.add(seedSource, 0)
	seed.peer.ID = wire.PeerID{9}
	l.byID[seed.peer.ID] = seed
	ref := manifest.Ref{Index: 1}
	l.Want(ref, wire.ClassPrefetch)
	l.Found([]manifest.Ref{ref}, [][]wire.Source{nil})
	if holders.Unheld(ref) {
		t.Error("a slice has no source, although the seed has not been asked")
	}

	lost := d.wants.byRef[ref]
	d.ask(seed, lost, lost.unasked())
	l.Receive(seed.peer.ID, &wire.Refuse{Ref: ref, Chunks: lost.all})
	if !d.inBackoff(seed, lost) || !holders.Unheld(ref) {
		t.Error("the seed still counts for the model that it has refused")
	}
	if d.inBackoff(seed, &want{model: new(model)}) {
		t.Error("the seed is not asked for another model either")
	}

	l.Found([]manifest.Ref{ref}, [][]wire.Source{{{Peer: wire.Peer{ID: wire.PeerID{8}}, Whole: true}}})
	if holders.Unheld(ref) {
		t.Error("a slice has no source, although a tracker has named a holder")
	}
}
