package donor

import (
	"fmt"
	"runtime/debug"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/compare"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

func flags(f *retain.Donor) string {
	return fmt.Sprint(f.Catalog.Stamp(), f.HasManifests, f.GaveUpOnManifests, f.Current, f.WasCertain, f.Corroborated, f.Leaving, f.DeleteReplaced, f.Catalog.DiscardsRetired())
}

// besideCandidates compares which slices each set of rules would put to witnesses.
func (d *Donor) besideCandidates() {
	for _, hash := range d.cfg.Store.ListWithQuarantined() {
		f := d.situation()
		s := d.about(hash)
		meta := d.cfg.Metadata
		_, sampled := d.obsoleteSample(hash)
		discards := f.Catalog.DiscardsRetired() && d.cfg.Trackers.Current() && len(meta.Missing()) == 0
		unlisted := len(meta.Refs(hash)) == 0
		old := map[retain.Purpose]bool{
			retain.Shed:    len(d.samplesOf(hash)) > 0,
			retain.MakeWay: d.cfg.Trackers.Corroborated() && !d.awaitsManifest() && unlisted && !d.mayBeInMissingVersion(hash) && !d.ofOtherSwarm(hash) && (discards || sampled),
			retain.Evict:   !unlisted && !f.Catalog.ForbidsEviction() && !d.ofOtherSwarm(hash),
		}
		if s.Damaged {
			old = map[retain.Purpose]bool{retain.Scrap: d.ours(hash) && !d.HandedOn(hash) && (d.vacating() || !d.ofOtherSwarm(hash))}
		}
		if flags(f) != flags(d.situation()) || s != d.about(hash) {
			continue
		}
		for purpose, may := range old {
			step := f.Judge(s, purpose)
			compare.Note(fmt.Sprintf("candidate-%d-%v", purpose, may), may, step.NeedsProof() || step.Waived(), flags(f), s)
		}
	}
}

// besideDeletion compares the old rules' answer at the moment of a deletion.
func (d *Donor) besideDeletion(hash manifest.Hash, g grounds) {
	stack := string(debug.Stack())
	var purpose retain.Purpose
	for name, p := range map[string]retain.Purpose{".makeWay(": retain.MakeWay, ".makeWayOn": retain.MakeWay, ".shedOnto": retain.Shed, ".evictWith": retain.Evict, ".forceOut": retain.Force} {
		if strings.Contains(stack, name) {
			purpose = p
		}
	}
	if purpose == 0 {
		return
	}
	var proofs []retain.Proof
	for _, t := range g.proofs {
		proofs = append(proofs, retain.Proof{Hash: hash, Witness: t.Witness, Invite: t.Invite, FromWeb: t.FromWeb, At: t.At})
	}
	f := d.situation()
	s := d.about(hash)
	old := g.suffice(hash, f.Catalog)
	compare.Note(fmt.Sprintf("delete-%d-%v", purpose, old), old, f.Judge(s, purpose).Permit(d.moment, proofs...).Holds(), flags(f), s)
}

// besideSweep returns a function that compares what a sweep does with a slice.
func (d *Donor) besideSweep(f *retain.Donor, hash manifest.Hash, since time.Time) func(did string) {
	s := d.about(hash)
	s.UnlistedSince = since
	step := f.Judge(s, retain.Expire)
	offered, known := f.Offers(s)
	plan := fmt.Sprint("offer-", offered)
	switch {
	case step.HandsOn():
		plan = "hand-on"
	case step.Waived():
		plan = "delete"
	case !known:
		plan = "nothing"
	}
	return func(did string) { compare.Note("sweep-"+did, did, plan, flags(f), s) }
}
