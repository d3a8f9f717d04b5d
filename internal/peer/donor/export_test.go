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
	MakeWay        = (*Donor).makeWay
	Situation      = (*Donor).situation
	TryNewAnchor   = (*Donor).tryNewAnchor
	TryWebOrigins  = (*Donor).tryWebOrigins
	OfferedSpace   = (*Donor).offeredSpace
	Space          = (*Donor).space
	WatchDrive     = (*Donor).watchDrive
)

const FirstPatience = firstPatience

// Shed runs a round of shedding, in which some peers are ruled out as anchors.
func Shed(ctx context.Context, d *Donor, ruledOut ...wire.PeerID) {
	rounds := newShedding()
	for _, id := range ruledOut {
		rounds.failures[retain.Anchor{Peer: wire.Peer{ID: id}}.ID()] = retain.WitnessChances
	}
	d.shed(ctx, rounds)
}

// ShedInParts runs rounds of shedding as a large donor does, comparing only a few slices at a time.
func ShedInParts(ctx context.Context, d *Donor, times int) {
	rounds := newShedding()
	rounds.slicesCompared = 2
	for range times {
		d.shed(ctx, rounds)
	}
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

// RememberSilence keeps the donor from ever forgetting the witnesses that it now takes for silent.
func RememberSilence(d *Donor) {
	silent := &d.leaders.silent
	silent.mu.Lock()
	defer silent.mu.Unlock()
	for id := range silent.since {
		silent.since[id] = time.Now().Add(24 * time.Hour)
	}
}

// OutwaitManifests makes the donor stop expecting the manifests that it lacks.
func OutwaitManifests(d *Donor) {
	d.missing.Store(&missingSince{d.cfg.Metadata.Catalog().Version, time.Now().Add(-manifestPatience)})
}

// WithholdForLong leaves the donor as many searches would that no anchor answered, but for any that refused everything.
func WithholdForLong(d *Donor, refusers ...wire.PeerID) {
	answered := make(map[wire.PeerID]bool)
	for _, id := range refusers {
		answered[id] = true
	}
	for range 10 {
		d.way.withheld.begin(d.cfg.Metadata.Catalog().Version, answered)
	}
}

// PlanToShedAll looks up every slice, and returns a function that sheds them onto a witness.
func PlanToShedAll(ctx context.Context, d *Donor, witness wire.Peer) (carryOut func()) {
	held := d.sheddable(ctx, d.cfg.Store.List(), newShedding())
	e := errand{Anchor: retain.Anchor{Peer: witness}, census: newCensus(d, held)}
	for _, h := range held {
		e.samples = append(e.samples, h.Sample)
	}
	return func() { d.deleteProved(ctx, e, retain.Shed, witnessTimeout) }
}

// CanvassTwice asks the guessed holders as two rounds of leaving would.
func CanvassTwice(ctx context.Context, d *Donor) {
	rounds := newShedding()
	d.canvass(ctx, d.cfg.Store.List(), rounds)
	d.canvass(ctx, d.cfg.Store.List(), rounds)
}

// Force has a donor meet its present cap at any cost.
func Force(ctx context.Context, d *Donor) error {
	_, capBytes := d.cfg.Store.Room.Usage()
	return d.Force(ctx, capBytes, true)
}

// ForceOnProofs has a donor come as near to its present cap as others' proofs allow.
func ForceOnProofs(ctx context.Context, d *Donor) error {
	_, capBytes := d.cfg.Store.Room.Usage()
	return d.Force(ctx, capBytes, false)
}

// HurryWebChecks makes a leaver ask a web origin for only one slice of its imports at a time.
func HurryWebChecks(d *Donor) { d.webCheckTime = time.Nanosecond }

// RepairRetired has a donor repair its retired versions now, and returns how often it would have waited for a shortage to pass.
func RepairRetired(ctx context.Context, d *Donor) (waits int) {
	d.Retired.repairAll(ctx, func() bool {
		waits++
		return true
	})
	return waits
}

// TakesForSilent reports whether the donor would pass a witness over.
func TakesForSilent(d *Donor, witness wire.PeerID) bool { return d.leaders.silent.has(witness) }
