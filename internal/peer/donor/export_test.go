package donor

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The functions in this file let tests give a donor orders that an honest tracker would rarely or never give.
var (
	Evict = (*Donor).evict
	Obey  = (*Donor).carryOut
	Sweep = (*Donor).sweep
	Shed  = (*Donor).shed

	ExamineWitness = (*Donor).examineWitness
	RemoveOn       = (*Donor).removeOn
	TrimObsolete   = (*Donor).trimObsolete
	Space          = (*Donor).space
)

// ShedOnto runs a round of shedding as if a tracker had listed witness as a holder of everything.
func ShedOnto(ctx context.Context, d *Donor, witness wire.Peer) {
	victims := d.holdings()
	for i := range victims {
		victims[i].witness = witness
	}
	if len(victims) > 0 {
		d.shedOnto(ctx, victims, witnessTimeout)
	}
}

// OutwaitManifests makes the donor stop expecting the manifests that it lacks.
func OutwaitManifests(d *Donor) {
	d.missing.Store(&missingSince{d.cfg.Metadata.Catalog().Version, time.Now().Add(-manifestPatience)})
}
