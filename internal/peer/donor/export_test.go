package donor

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The functions in this file let tests give a donor orders that an honest tracker would rarely or never give.
var (
	Evict = (*Donor).evict
	Obey  = (*Donor).carryOut
	Sweep = (*Donor).sweep

	ExamineWitness = (*Donor).examineWitness
	TrimObsolete   = (*Donor).trimObsolete
	Situation      = (*Donor).situation
	Space          = (*Donor).space
)

const FirstPatience = firstPatience

// Shed runs a round of shedding, in which some peers are ruled out as anchors.
func Shed(ctx context.Context, d *Donor, ruledOut ...wire.PeerID) {
	failures := make(map[retain.AnchorID]int)
	for _, id := range ruledOut {
		failures[retain.Anchor{Peer: wire.Peer{ID: id}}.ID()] = retain.WitnessChances
	}
	d.shed(ctx, failures)
}

// RemoveOn deletes a slice if some proofs suffice.
func RemoveOn(d *Donor, hash manifest.Hash, testimonies ...audit.Testimony) bool {
	var proofs []retain.Proof
	for _, t := range testimonies {
		proofs = append(proofs, t.Proofs()...)
	}
	return d.delete(d.judge(hash, retain.Shed), proofs...)
}

// ShedOnto runs a round of shedding as if a tracker had listed witness as a holder of everything.
func ShedOnto(ctx context.Context, d *Donor, witness wire.Peer) {
	e := errand{Anchor: retain.Anchor{Peer: witness}}
	for samples := range d.provable(slices.Values(d.cfg.Store.List()), retain.Shed) {
		e.samples = append(e.samples, samples[0])
	}
	d.deleteProved(ctx, e, retain.Shed, witnessTimeout)
}

// OutwaitManifests makes the donor stop expecting the manifests that it lacks.
func OutwaitManifests(d *Donor) {
	d.missing.Store(&missingSince{d.cfg.Metadata.Catalog().Version, time.Now().Add(-manifestPatience)})
}
