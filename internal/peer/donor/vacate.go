package donor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// Terms say what a donor whose owner wants all the disk back may delete.
type Terms struct {
	// StillNeeded reports whether another swarm has yet to be handed a slice.
	StillNeeded func(manifest.Hash) bool
	// DeleteReplaced means that the owner has said to delete the replaced versions of models, even their last copies.
	DeleteReplaced bool
}

// A vacancy is the state of a donor whose owner wants all the disk back.
type vacancy struct {
	Terms
	// handedOn holds the slices that this swarm no longer needs, and that are kept for another.
	handedOn sync.Map
	// retired counts the deleted slices of retired models.
	retired atomic.Int64
}

// Vacate makes the donor delete each slice of the swarm's models that an anchor proves, and each of a version that the operator
// has discarded. It keeps those that another swarm has yet to be handed.
func (d *Donor) Vacate(terms Terms) { d.vacancy.Store(&vacancy{Terms: terms}) }

func (d *Donor) vacating() bool { return d.vacancy.Load() != nil }

// HandedOn reports whether Vacate would have deleted a slice, but for another swarm.
func (d *Donor) HandedOn(hash manifest.Hash) (handedOn bool) {
	if v := d.vacancy.Load(); v != nil {
		_, handedOn = v.handedOn.Load(hash)
	}
	return handedOn
}

// SlicesToVacate counts the donor's slices of the swarm's models, listed or retired, that have not been handed on. Once it is
// vacating, orphans count too.
func (d *Donor) SlicesToVacate() int {
	return d.count(func(s retain.Slice) bool {
		wanted := s.Ours() || (d.vacating() && s.Orphan())
		return wanted && !s.HandedOn
	})
}

// canvass asks every anchor that may have a copy of one of some slices, by each version that has the slice. A tracker can only guess
// who has a retired version, and the owner's patience would end before the guesses had been tried one round at a time.
func (d *Donor) canvass(ctx context.Context, hashes []manifest.Hash, rounds *shedding) {
	var samples []audit.Sample
	for ofSlice := range d.provable(slices.Values(hashes), retain.Shed) {
		samples = append(samples, ofSlice...)
	}
	var plan []retain.Deletion
	for _, h := range lookUp(ctx, samples, d.cfg.Trackers.PossibleHolders) {
		plan = append(plan, d.deletionOf(h, retain.Anchor.OnWeb)) // A web origin is no guess, and the round has just asked it.
	}
	d.shedOntoAnchors(ctx, plan, nil, &shedding{failures: rounds.canvassed})
}

// RetiredKept counts the slices, sound or damaged, that belong only to retired versions, and that Vacate has kept for want of an anchor. One
// that a withdrawn model has counts as withdrawn, even if a replaced version has it too.
func (d *Donor) RetiredKept() (withdrawn, replaced int) {
	now := d.situation()
	kept := func(s retain.Slice) bool { return s.Retired() && now.Judge(s, retain.Shed).NeedsProof() }
	withdrawn = d.count(func(s retain.Slice) bool { return s.Withdrawn && kept(s) })
	replaced = d.count(func(s retain.Slice) bool { return !s.Withdrawn && kept(s) })
	return withdrawn, replaced
}

// RetiredDeleted returns how many slices of retired models the donor has deleted with no witness, because of Vacate.
func (d *Donor) RetiredDeleted() int64 {
	if v := d.vacancy.Load(); v != nil {
		return v.retired.Load()
	}
	return 0
}

// ErrLastImport tells an owner why a donor that has no files of its own is still needed.
var ErrLastImport = errors.New("no other copy was found of part of a model file that you have imported")

// CheckImportsHandedOn returns an error unless each slice that lies in the owner's imported files has another source, or is no longer
// wanted. No file is deleted on the answer, so any donor's own word is enough.
func (d *Donor) CheckImportsHandedOn(ctx context.Context) error {
	now := d.situation()
	imported := make(map[manifest.Hash]bool)
	if d.cfg.Imports != nil {
		for _, hash := range d.cfg.Imports() {
			imported[hash] = !d.cfg.Store.Has(hash)
		}
	}
	for hash := range d.cfg.Store.All {
		if d.cfg.Store.Imports.Linked(hash) {
			imported[hash] = true
		} else {
			delete(imported, hash)
		}
	}
	wanted := slices.DeleteFunc(slices.Collect(maps.Keys(imported)), func(hash manifest.Hash) bool {
		slice := d.about(hash)
		if !imported[hash] || !slice.Ours() {
			return true
		}
		// The question is whether a sound donated copy would have to stay.
		slice.Imported = false
		slice.Damaged = false
		return now.Judge(slice, retain.Expire).Waived()
	})
	found := d.newSurvey()
	found.choose(wanted)
	found.askDonors(ctx, forcePatience)
	byVersion := make(map[manifest.ModelID][]audit.Sample)
	for i := range found.hashes {
		if sample := found.sample(i); len(found.donorsIn(found.kept, i)) == 0 {
			byVersion[sample.Ref.Model] = append(byVersion[sample.Ref.Model], sample)
		}
	}
	last := 0
	for _, samples := range byVersion {
		for _, origin := range d.anchorsOf(samples[0].Slice.Hash, d.rememberedSeeds()) {
			samples = d.unprovedBy(ctx, origin, samples)
		}
		last += len(samples)
	}
	if last > 0 {
		return fmt.Errorf("%w (%d slices), so the swarm may lose that model without this donor; "+
			"try again once the file can be read and another donor has room, or a web server has had time to send them all, or leave all the same with `kestrel leave --force`, which keeps your file", ErrLastImport, last)
	}
	return nil
}

// webCheckTime is how long a leaver downloads proofs of an import, before it reports what is left. The whole model might take days.
const webCheckTime = 30 * time.Second

// unprovedOnWeb is unprovedBy for a web origin, which must send every slice. The last wanted one of each file comes first, since it
// shows a missing or shortened file. A leaver asks again every few seconds, so what has come right is remembered, but each call needs
// one fresh slice.
func (d *Donor) unprovedOnWeb(ctx context.Context, origin retain.Anchor, samples []audit.Sample) []audit.Sample {
	unproved := func(among []audit.Sample) []audit.Sample {
		return slices.DeleteFunc(slices.Clone(among), func(s audit.Sample) bool {
			_, proved := d.onWeb.Load(webSlice{origin.URL, s.Slice.Hash})
			return proved
		})
	}
	// The server may be that of another model, which shares only some of the slices.
	hopeless := func(s audit.Sample) bool {
		return !origin.Model.Contains(s.Slice.Hash) || !d.webRests.over(origin.URL, s.Slice.Hash)
	}
	if slices.ContainsFunc(samples, hopeless) {
		return samples
	}
	asked := slices.Concat(unproved(lastOfEachFile(origin.Model, samples)), unproved(samples))
	if len(asked) == 0 {
		asked = samples[:1]
	}
	began := time.Now()
	fresh := make(map[manifest.Hash]bool)
	for _, s := range asked {
		if len(fresh) > 0 && time.Since(began) > cmp.Or(d.webCheckTime, webCheckTime) {
			break
		}
		if fresh[s.Slice.Hash] {
			continue
		}
		if proofs, _ := d.askForOne(ctx, origin, s); len(proofs) == 0 { // Any failure leaves the question open.
			return samples
		}
		fresh[s.Slice.Hash] = true
		d.onWeb.Store(webSlice{origin.URL, s.Slice.Hash}, true)
	}
	return unproved(samples)
}

// lastOfEachFile returns those of some of m's slices that lie furthest on in any of its files.
func lastOfEachFile(m *manifest.Manifest, samples []audit.Sample) []audit.Sample {
	last := make(map[int]audit.Sample)
	offsets := make(map[int]int64)
	for _, s := range samples {
		for ref := range m.Places(s.Slice.Hash) {
			for _, e := range m.Extents(int(ref.Index)) {
				if e.File != manifest.Zeros && e.Offset >= offsets[e.File] {
					offsets[e.File] = e.Offset
					last[e.File] = s
				}
			}
		}
	}
	return slices.Collect(maps.Values(last))
}

// unprovedBy returns those of one version's slices that an origin does not prove.
func (d *Donor) unprovedBy(ctx context.Context, origin retain.Anchor, samples []audit.Sample) []audit.Sample {
	if origin.OnWeb() && len(samples) > 0 {
		return d.unprovedOnWeb(ctx, origin, samples)
	}
	proved := make(map[manifest.Hash]bool)
	excuses := newExcuses(challengeTimeout)
	excuses.inLine = &d.reassurances
	var err error
	for left := samples; len(left) > 0 && err == nil; {
		batch := firstBatch(left)
		err = d.askAnchor(ctx, errand{Anchor: origin, samples: batch}, challengeTimeout, func(proof retain.Proof) bool {
			proved[proof.Hash] = true
			return true
		})
		left, err = excuses.after(ctx, left, len(batch), err)
	}
	return slices.DeleteFunc(samples, func(s audit.Sample) bool { return proved[s.Slice.Hash] })
}
