package donor

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The functions in this file let tests give a donor orders that an honest tracker would rarely or never give.
var (
	Evict = (*Donor).evict
	Obey  = (*Donor).carryOut
	Sweep = (*Donor).sweep

	ExamineWitness = (*Donor).examineWitness
	TrimObsolete   = (*Donor).trimObsolete
	Space          = (*Donor).space
)

// Shed runs a round of shedding, in which some peers are ruled out as anchors.
func Shed(ctx context.Context, d *Donor, ruledOut ...wire.PeerID) {
	failures := make(map[anchorID]int)
	for _, id := range ruledOut {
		failures[anchorID{peer: id}] = witnessChances
	}
	d.shed(ctx, failures)
}

// RemoveOn deletes a slice if some proofs suffice.
func RemoveOn(d *Donor, hash manifest.Hash, proofs ...audit.Testimony) bool {
	return d.remove(hash, grounds{proofs: proofs})
}

// ShedOnto runs a round of shedding as if a tracker had listed witness as a holder of everything.
func ShedOnto(ctx context.Context, d *Donor, witness wire.Peer) {
	victims := d.holdings()
	for i := range victims {
		victims[i].anchor = anchor{peer: witness}
	}
	if len(victims) > 0 {
		d.shedOnto(ctx, victims, witnessTimeout)
	}
}

// OutwaitManifests makes the donor stop expecting the manifests that it lacks.
func OutwaitManifests(d *Donor) {
	d.missing.Store(&missingSince{d.cfg.Metadata.Catalog().Version, time.Now().Add(-manifestPatience)})
}
