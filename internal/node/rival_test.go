package node_test

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (r *replacement) copyOfFolder() *publish.Folder {
	dir := r.t.TempDir()
	r.check(os.CopyFS(dir, withoutHistory{os.DirFS(r.seed.OperatorDir)}))
	copied, err := publish.Open(dir)
	r.check(err)
	return copied
}

func (r *replacement) offer(n node.Member, f *publish.Folder) {
	envelope, err := f.Envelope()
	r.check(err)
	_, err = n.Metadata().Offer(envelope)
	r.check(err)
}

func (r *replacement) isRefused(tracker *node.Tracker, visitor catalog.Signer) bool {
	invite, err := r.Operator.Invite()
	r.check(err)
	invite.Trackers = []wire.Peer{tracker.Self()}
	heard, _ := node.AskCatalogs(r.t.Context(), invite, visitor)
	return heard.Denial != nil
}

func TestATrackerWithNoOperatorsFolderHeedsEveryRival(t *testing.T) {
	r := newReplacement(t)
	swarm, abandoned := r.copyOfFolder(), r.copyOfFolder()
	_, err := swarm.Publish(t.Context(), r.modelFile(2), publish.Options{Name: "m"})
	mallory := catalog.NewSigner()
	r.check(errors.Join(err, swarm.Ban([]wire.PeerID{wire.PeerID(mallory.Key())}, nil), abandoned.RotateKey(), r.Operator.TrustEveryone(true)))
	r.Await("the server's own change", func() bool { return r.Tracker.Metadata().Catalog().TrustsEveryone })
	r.offer(r.Tracker, abandoned)
	r.offer(r.Tracker, swarm)

	r.Await("the tracker to heed the ban", func() bool { return r.isRefused(r.Tracker, mallory) })
	if _, offered := r.Tracker.Metadata().Offered("m"); offered {
		t.Error("the replaced version is offered")
	}
	r.Await("the seed to hear of both", func() bool { return len(r.Seed.Metadata().RivalsInForce()) == 2 })
}

func TestATrackerWithNoOperatorsFolderHeedsNothingFromBeforeTheFork(t *testing.T) {
	r := newReplacement(t)
	dir := t.TempDir()
	second := r.StartTracker(node.Config{DataDir: dir})
	alice, mallory := catalog.NewSigner(), catalog.NewSigner()
	pardoned := []wire.PeerID{wire.PeerID(alice.Key())}
	r.replace()
	r.check(r.Operator.Ban(pardoned, nil))
	restored := r.copyOfFolder()
	r.offer(second, restored)
	fork := second.Metadata().Catalog()
	r.Await("the tracker to save the catalogue", func() bool {
		_, found := publish.HistoryIn(dir).Find(fork.Root, fork.Stamp())
		return found
	})
	_, err := r.Operator.Publish(t.Context(), r.File, publish.Options{Name: "m"})
	r.check(errors.Join(err, r.Operator.Lift(pardoned, nil), restored.Ban([]wire.PeerID{wire.PeerID(mallory.Key())}, nil)))
	r.offer(second, r.Operator)
	r.offer(second, restored)

	r.Await("the tracker to heed the new ban", func() bool { return r.isRefused(second, mallory) })
	if suspended := second.Metadata().Suspended(); r.isRefused(second, alice) || len(suspended) > 0 {
		t.Errorf("the lifted ban is back, or a version is suspended: %v", suspended)
	}
}

func TestATrackerRefusesASeedThatARivalHasRemoved(t *testing.T) {
	r := newReplacement(t)
	stolen := catalog.NewSigner()
	r.check(r.Operator.ListSeed(wire.PeerID(stolen.Key()), wire.PeerID{}, ""))
	swarm := r.copyOfFolder()
	r.check(errors.Join(swarm.RemoveSeed(wire.PeerID(stolen.Key())), r.Operator.TrustEveryone(true)))
	r.offer(r.Tracker, r.Operator)
	r.offer(r.Tracker, swarm)
	r.Await("the tracker to refuse the seed", func() bool { return r.isRefused(r.Tracker, stolen) })
}

func TestATrackerCountsNoDonorThatARivalHasUnenrolled(t *testing.T) {
	r := newReplacement(t)
	donor := r.StartDonor(node.Config{DiskBytes: 1 << 20}).Self().ID
	r.check(r.Operator.Vouch(donor))
	swarm := r.copyOfFolder()
	r.offer(r.Tracker, r.Operator)
	fork := r.Tracker.Metadata().Catalog()
	counted := func() bool { return r.Tracker.Tracker().Status().Donors == 1 }
	r.Await("the donor to count, and the tracker to save the catalogue", func() bool {
		_, saved := publish.HistoryIn(r.TrackerDir()).Find(fork.Root, fork.Stamp())
		return saved && counted()
	})
	r.check(errors.Join(swarm.Unenrol(catalog.Key(donor.VouchKey()).String()), r.Operator.DiscardRetired()))
	r.offer(r.Tracker, r.Operator)
	r.offer(r.Tracker, swarm)
	r.Await("the donor not to count", func() bool { return !counted() })

	_, err := r.Operator.WithCopies(func() []publish.Copy { return []publish.Copy{{Envelope: r.Tracker.Metadata().Rival()}} }).CatchUp(publish.Mine, false)
	r.check(err)
	r.Await("the donor to count once the rival is dismissed", counted)
}

func TestACommandHearsOfEveryRival(t *testing.T) {
	r := newReplacement(t)
	r.check(r.Seed.Close())
	for i := range byte(8) {
		rival := r.copyOfFolder()
		r.check(rival.Ban([]wire.PeerID{{i + 1}}, nil))
		r.offer(r.Tracker, rival)
	}
	invite, err := r.Operator.Invite()
	signer, signerErr := r.Operator.Signer()
	r.check(errors.Join(err, signerErr))
	if heard, err := node.AskCatalogs(t.Context(), invite, signer); len(heard.Envelopes) != 8 || len(heard.Admitted) != 1 {
		t.Errorf("it hears %d catalogues, and %d trackers count as answering: %v", len(heard.Envelopes), len(heard.Admitted), err)
	}
}

func TestATrackerAdmitsASeedThatARivalsMoveHasReplaced(t *testing.T) {
	r := newReplacement(t)
	seed, mallory := catalog.NewSigner(), catalog.NewSigner()
	r.check(r.Operator.ListSeed(wire.PeerID(seed.Key()), wire.PeerID{}, ""))
	spare := r.copyOfFolder()
	r.check(errors.Join(
		spare.ListSeed(wire.PeerID{7}, wire.PeerID(seed.Key()), ""), spare.Ban([]wire.PeerID{wire.PeerID(mallory.Key())}, nil), r.Operator.TrustEveryone(true)))
	r.offer(r.Tracker, r.Operator)
	r.offer(r.Tracker, spare)
	r.Await("the tracker to heed the rival", func() bool { return r.isRefused(r.Tracker, mallory) })
	if r.isRefused(r.Tracker, seed) {
		t.Error("the seed is refused")
	}
}
