package donor

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// relookEvery is how often the other copies are looked up while proofs trickle in, as those of a web server do.
	relookEvery = time.Second
)

// judge says whether a slice may be deleted for a purpose, by what the donor knows now.
func (d *Donor) judge(hash manifest.Hash, purpose retain.Purpose) retain.Step {
	return d.situation().Judge(d.about(hash), purpose)
}

// delete deletes a slice if a step and some proofs permit that, and reports whether they did.
func (d *Donor) delete(step retain.Step, proofs ...retain.Proof) bool {
	if step.HandsOn(proofs...) {
		d.vacancy.Load().handedOn.Store(step.Hash(), true)
		d.cfg.Trackers.Deleting(step.Hash()) // The mark stays, since the slice will go with no further proof in this swarm.
	}
	if err := d.checkOwner(); err != nil {
		d.deleteErr.Store(&err)
		return false
	}
	deleted, err := d.cfg.Store.Delete(step.Permit(d.moment, proofs...))
	if err != nil {
		err = fmt.Errorf("the disk refuses to delete donated weights (%w); make it writable, and try again", err)
	}
	if deleted || err != nil {
		d.deleteErr.Store(&err)
	}
	return deleted
}

// DeleteErr returns an error if the donor's last deletion could not be carried out.
func (d *Donor) DeleteErr() error {
	if err := d.deleteErr.Load(); err != nil {
		return *err
	}
	return nil
}

// An errand is the slices that one anchor is to prove.
type errand struct {
	retain.Anchor
	samples []audit.Sample
	// census, if it is set, spares the slices that have become scarcer since the errand was planned.
	census *census
	// refuses, if it is set, is called with each slice that the anchor says that it cannot prove.
	refuses func(manifest.Hash)
	// progress, if it is set, is shared with other errands, which may have the same slices.
	progress *progress
	// stopAfter is audit.Claim.StopAfter.
	stopAfter time.Duration
	// anyDonor means that the witness need be no anchor, and may be leaving.
	anyDonor bool
}

func errandsOf(plan []retain.Deletion) (errands []errand) {
	places := make(map[retain.AnchorID]int)
	for _, deletion := range plan {
		for _, a := range deletion.Anchors {
			if _, known := places[a.ID()]; !known {
				places[a.ID()] = len(errands)
				errands = append(errands, errand{Anchor: a})
			}
			e := &errands[places[a.ID()]]
			e.samples = append(e.samples, audit.Sample{Ref: deletion.Ref, Slice: deletion.Slice})
		}
	}
	return shuffled(errands)
}

// deleteProved deletes those of an errand's slices that its anchor proves, for as long as room is lacking. The purpose is Shed,
// MakeWay or Force. It returns an error if the anchor stops answering.
func (d *Donor) deleteProved(ctx context.Context, e errand, purpose retain.Purpose, patience time.Duration) (provedAny bool, err error) {
	lackingBytes := d.sheddableBytes
	if purpose == retain.MakeWay {
		lackingBytes = d.lackingBytes
	}
	if purpose == retain.Force {
		lackingBytes = d.forcedBytes
	}
	left := e.samples
	// An order or the owner is waiting, so a witness that is asked too often is waited for. Shedding leaves that to its next round.
	excuses := newExcuses(patience)
	if purpose == retain.Shed {
		excuses.patience = 0
	}
	// A forced donor cannot wait long, and a search for room turns to other anchors first.
	if d.isSeed(e.Peer.ID) && purpose != retain.Force && patience >= witnessTimeout {
		excuses.inLine = &d.reassurances
	}
	for len(left) > 0 && err == nil && lackingBytes() > 0 {
		if left = e.progress.reorder(left); len(left) == 0 {
			break
		}
		batch := firstBatch(left)
		answered := e.progress.ask(batch)
		scarcer := make(map[manifest.Hash]bool)
		proved := make(map[manifest.Hash]bool)
		var lookedAt time.Time
		err = d.askAnchor(ctx, errand{Anchor: e.Anchor, samples: batch, stopAfter: e.stopAfter, anyDonor: purpose == retain.Force}, patience, func(proof retain.Proof) bool {
			provedAny = true
			proved[proof.Hash] = true
			if time.Since(lookedAt) > relookEvery {
				maps.Copy(scarcer, e.census.lookAgain(ctx, batch))
				lookedAt = time.Now()
			}
			d.removing.Lock()
			defer d.removing.Unlock()
			stillDue := lackingBytes() > 0 && !scarcer[proof.Hash] && d.freesRoom(proof.Hash)
			if stillDue {
				d.delete(d.judge(proof.Hash, purpose), proof)
			}
			return lackingBytes() > 0
		})
		answered(proved)
		if heardAll := err == nil && lackingBytes() > 0; heardAll && e.refuses != nil {
			for _, s := range batch {
				if !proved[s.Slice.Hash] {
					e.refuses(s.Slice.Hash)
				}
			}
		}
		left, err = excuses.after(ctx, left, len(batch), err)
	}
	return provedAny, err
}

// firstBatch returns as many of the samples as one challenge may have.
func firstBatch(samples []audit.Sample) []audit.Sample {
	n := 0
	for bytes := 0; n < min(len(samples), wire.MaxHashedSpots) && bytes < audit.QuestionBytes; n++ {
		bytes += samples[n].Slice.Bytes
	}
	return samples[:n]
}

// samplesOf returns a sample for each version by which a witness may know a slice, the listed ones first. An orphan's file name says
// enough to check a proof, so witnesses are asked for that by its hash. There is no sample for an orphan that has no sound file.
func (d *Donor) samplesOf(hash manifest.Hash) (samples []audit.Sample) {
	for _, m := range d.cfg.Metadata.All() {
		if refs := m.Refs(hash); len(refs) > 0 {
			samples = append(samples, audit.Sample{Ref: refs[0], Slice: m.Slice(int(refs[0].Index))})
		}
	}
	if slice, stored := d.cfg.Store.Find(hash); stored && len(samples) == 0 {
		// The reference is to no model, so a tracker answers with guesses. Its index only tells the samples apart.
		return []audit.Sample{{Ref: manifest.Ref{Index: binary.BigEndian.Uint32(hash[:])}, Slice: slice}}
	}
	return samples
}

// provable yields samplesOf each sound slice that witnesses can free for a purpose.
func (d *Donor) provable(hashes iter.Seq[manifest.Hash], purpose retain.Purpose) iter.Seq[[]audit.Sample] {
	return func(yield func([]audit.Sample) bool) {
		now := d.situation()
		for hash := range hashes {
			if slice := d.about(hash); slice.Damaged || !now.Judge(slice, purpose).NeedsProof() {
				continue
			}
			if samples := d.samplesOf(hash); len(samples) > 0 && !yield(samples) {
				return
			}
		}
	}
}
