package retain

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var (
	noon = time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)
	seed = wire.PeerID{0xff}
)

// A trial is one attempt at a deletion.
type trial struct {
	Donor
	Slice
	purpose Purpose
	proofs  []Proof
	// wait is how long the disk keeps the deletion waiting, and stamp is that of the catalogue afterwards.
	wait  time.Duration
	stamp catalog.Stamp
}

func drawCatalog(r *rand.Rand) catalog.Catalog {
	signed := catalog.Catalog{Version: r.Uint64N(8), DiscardIn: r.Uint64N(8)}
	signed.Seeds = []wire.PeerID{seed}
	signed.TrustsEveryone = r.IntN(4) == 0
	if r.IntN(3) == 0 {
		signed.Enrolled = []catalog.Key{{1}, {2}, {3}, {4}, {5}, {6}}
		signed.Revoked = []catalog.Key{{6}}
	}
	if r.IntN(4) > 0 {
		signed.Ancestors = []catalog.Stamp{{}}
	}
	return signed
}

func drawTrial(r *rand.Rand) trial {
	oneIn := func(n int) bool { return r.IntN(n) == 0 }
	c := trial{purpose: Purpose(r.IntN(int(Sacrifice) + 1)), wait: time.Duration(r.IntN(20)) * time.Second}
	c.Donor = Donor{
		Catalog: drawCatalog(r), Self: wire.PeerID{byte(r.IntN(10))}, Ticket: catalog.Key{byte(r.IntN(8))},
		HasManifests: !oneIn(4), GaveUpOnManifests: oneIn(2), Current: !oneIn(4), WasCertain: !oneIn(3), Corroborated: !oneIn(5),
		Leaving: oneIn(3), DeleteReplaced: oneIn(3), Full: oneIn(2),
	}
	c.Slice = Slice{
		Hash: manifest.Hash{byte(r.IntN(200))}, Listed: oneIn(2), Staged: oneIn(6), Withdrawn: oneIn(3), Replaced: oneIn(3),
		SuccessorUnknown: oneIn(8), OfOtherSwarm: oneIn(6), NeededElsewhere: oneIn(10), HandedOn: oneIn(12),
		Imported: oneIn(12), Mirrored: oneIn(8), Damaged: oneIn(4),
	}
	for range r.IntN(6) {
		p := Proof{Hash: c.Hash, Witness: wire.PeerID{byte(r.IntN(10))}, Invite: catalog.Key{byte(r.IntN(8))}}
		switch r.IntN(30) {
		case 0:
			p.Hash[1]++
		case 1, 2:
			p = Proof{Hash: c.Hash, FromWeb: true}
		case 3, 4, 5:
			p = Proof{Hash: c.Hash, Witness: seed}
		}
		p.At = noon.Add(-time.Duration(r.IntN(16)) * time.Second)
		c.proofs = append(c.proofs, p)
	}
	c.ReadsWrong = oneIn(2)
	c.OverLimit = oneIn(2)
	c.stamp = c.Catalog.Stamp()
	if oneIn(8) {
		c.stamp.Digest++
	}
	for i := range c.proofs {
		c.proofs[i].Imported = oneIn(6)
		c.proofs[i].Pinned = oneIn(6)
	}
	return c
}

func (c trial) step() Step { return c.Judge(c.Slice, c.purpose) }

func (c trial) permit() Permit {
	return c.step().Permit(func() (time.Time, catalog.Stamp) { return noon.Add(c.wait), c.stamp }, c.proofs...)
}

func enrolled(invite catalog.Key) bool { return 1 <= invite[0] && invite[0] <= 5 }

func (c trial) anchored() bool {
	return slices.ContainsFunc(c.proofs, func(p Proof) bool {
		trusted := c.Catalog.TrustsEveryone
		if len(c.Catalog.Enrolled) > 0 {
			trusted = enrolled(p.Invite)
		}
		return p.Hash == c.Hash && noon.Add(c.wait).Sub(p.At) < 30*time.Second && (p.FromWeb || p.Witness == seed || (trusted && !p.Imported))
	})
}

func (c trial) onAnotherDonor() bool {
	return slices.ContainsFunc(c.proofs, func(p Proof) bool {
		return p.Hash == c.Hash && noon.Add(c.wait).Sub(p.At) < 30*time.Second && p.Witness != c.Self && !p.Imported
	})
}

func (c trial) givenUp() bool {
	surelyUnlisted := !c.Listed && c.Current && c.HasManifests && c.Catalog.Version > 0
	byOwner := c.Leaving && c.DeleteReplaced && c.Replaced && !c.Withdrawn
	return surelyUnlisted && (byOwner || c.Catalog.DiscardIn == c.Catalog.Version)
}

func (c trial) hasQuorum() bool {
	enrols := len(c.Catalog.Enrolled) > 0
	donors := make(map[wire.PeerID]bool)
	invites := make(map[catalog.Key]bool)
	for _, p := range c.proofs {
		above := (enrols && !enrolled(c.Ticket)) || wire.Outranks(c.Hash, p.Witness, c.Self) || (p.Pinned && p.Witness != c.Self)
		if above && !p.FromWeb && (!enrols || enrolled(p.Invite)) {
			donors[p.Witness] = true
			invites[p.Invite] = true
		}
	}
	return len(donors) >= 3 && (!enrols || len(invites) >= 3)
}

func TestNoPermitBreaksAPromise(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	permitted := make(map[Reason]int)
	for range 200_000 {
		c := drawTrial(r)
		p := c.permit()
		if !p.Holds() {
			continue
		}
		permitted[c.step().Reason()]++
		if c.Imported || p.Hash() != c.Hash {
			t.Fatalf("a user's file, or another slice, may be deleted: %+v", c)
		}
		for promise, kept := range map[string]bool{
			"a last copy goes only if it has been given up":    c.anchored() || c.givenUp() || (c.purpose == Force && c.onAnotherDonor()),
			"the catalogue is the one that was judged under":   c.stamp == c.Catalog.Stamp(),
			"another swarm's slice stays until that has it":    !c.NeededElsewhere && !c.HandedOn && (!c.OfOtherSwarm || (c.Leaving && c.Ours())),
			"an eviction leaves three copies":                  c.purpose != Evict || (c.Staged && c.Full) || c.hasQuorum(),
			"strangers get nothing evicted":                    c.purpose != Evict || (c.Staged && c.Full) || c.Catalog.Evicts(),
			"a mirror is not evicted":                          c.purpose != Evict || !c.Mirrored,
			"what may be listed does not make way":             c.purpose != MakeWay || (!c.Listed && !c.SuccessorUnknown && c.Corroborated),
			"a sound file is not deleted for a damaged one's":  !p.Covers(Copy) || (!c.Damaged && c.purpose != Scrap),
			"an orphan is known to be in no listed model":      c.Ours() || c.purpose == Force || (c.HasManifests && (c.WasCertain || c.Current)),
			"a file that may be intact goes only for its room": c.purpose != Scrap || c.ReadsWrong || c.OverLimit || c.Leaving,
			"a deletion has a purpose":                         c.purpose != 0,
		} {
			if !kept && c.purpose != Sacrifice {
				t.Fatalf("not so: %s: %+v", promise, c)
			}
		}
	}
	for reason := OnAnchor; reason <= OperatorDiscarded; reason++ {
		if permitted[reason] < 100 {
			t.Errorf("only %d deletions were for reason %d", permitted[reason], reason)
		}
	}
}

func TestADonorThatKnowsLessDeletesNoMore(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 50_000 {
		c := drawTrial(r)
		less := c
		*[]*bool{&less.HasManifests, &less.GaveUpOnManifests, &less.Current, &less.WasCertain, &less.Corroborated}[r.IntN(5)] = false
		if less.permit().Holds() && !c.permit().Holds() {
			t.Fatalf("%+v may delete, and %+v may not", less, c)
		}
	}
	if (Permit{}).Holds() || (Step{}).Permit(nil).Holds() {
		t.Error("a permit holds that no judgement has made")
	}
}

func TestAnOwnerGetsTheDiskBackWhileTheSeedAnswers(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for range 50_000 {
		c := drawTrial(r)
		inTouch := c.Certain() && c.WasCertain && c.Corroborated && !c.SuccessorUnknown
		staysAnyway := c.Imported || c.OfOtherSwarm || c.NeededElsewhere || c.HandedOn || (c.Damaged && c.Orphan())
		if !inTouch || staysAnyway {
			continue
		}
		c.OverLimit = true
		c.stamp = c.Catalog.Stamp()
		c.proofs = []Proof{{Hash: c.Hash, Witness: seed, At: noon}}
		frees := func(purpose Purpose) bool {
			c.purpose = purpose
			offered, _ := c.Offers(c.Slice)
			return c.permit().Holds() && (purpose != MakeWay || offered)
		}
		if !slices.ContainsFunc([]Purpose{Expire, MakeWay, Shed, Scrap}, frees) {
			t.Fatalf("nothing frees %+v", c)
		}
	}
}

// Every holder proves its copy to every other, and only then do they all delete what they may.
func TestEvictionsAtOneMomentLeaveThreeCopiesThatCount(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	evictions := 0
	for range 5000 {
		signed := drawCatalog(r)
		slice := Slice{Hash: manifest.Hash{byte(r.IntN(256))}, Listed: true}
		var holders []Proof
		for _, i := range r.Perm(9)[:1+r.IntN(9)] {
			holders = append(holders, Proof{Hash: slice.Hash, Witness: wire.PeerID{byte(i)}, Invite: catalog.Key{byte(r.IntN(8))}, At: noon})
			holders[len(holders)-1].Pinned = r.IntN(6) == 0
		}
		left := 0
		before := evictions
		for i, h := range holders {
			slice.Mirrored = h.Pinned
			c := trial{Donor{Catalog: signed, Self: h.Witness, Ticket: h.Invite}, slice, Evict, slices.Delete(slices.Clone(holders), i, i+1), 0, signed.Stamp()}
			if c.permit().Holds() {
				evictions++
			} else if signed.MayWitness(h.Invite) {
				left++
			}
		}
		if evictions > before && left < wire.Floor {
			t.Fatalf("%d copies are left of %+v, under %+v", left, holders, signed.Access)
		}
	}
	if evictions < 1000 {
		t.Errorf("only %d copies were evicted", evictions)
	}
}

func TestAPlanNamesOneUsableAnchorForJustEnoughSlices(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	anchors := []Anchor{{Peer: wire.Peer{ID: wire.PeerID{1}}}, {Peer: wire.Peer{ID: wire.PeerID{2}}}, {Peer: wire.Peer{ID: seed}, Relayed: true}, {URL: "web"}}
	cost := func(a Anchor) int {
		return max(1, slices.IndexFunc(anchors, func(b Anchor) bool { return a.ID() == b.ID() }))
	}
	for range 5000 {
		failures := make(map[AnchorID]int)
		for _, a := range anchors {
			failures[a.ID()] = r.IntN(WitnessChances + 1)
		}
		var candidates, usable []Deletion
		for i := range r.Uint32N(30) {
			c := Deletion{Ref: manifest.Ref{Index: i}, Slice: manifest.Slice{Bytes: 1}}
			c.Anchors = slices.DeleteFunc(slices.Clone(anchors), func(Anchor) bool { return r.IntN(2) == 0 })
			candidates = append(candidates, c)
			c.Anchors = slices.DeleteFunc(slices.Clone(c.Anchors), func(a Anchor) bool { return failures[a.ID()] == WitnessChances })
			if len(c.Anchors) > 0 {
				usable = append(usable, c)
			}
		}
		need := r.IntN(20)
		plan := Plan(slices.Values(candidates), int64(need), failures)
		if len(plan) != min(need, len(usable)) {
			t.Fatalf("%d of %d slices are to go, for a need of %d", len(plan), len(usable), need)
		}
		for i, d := range plan {
			named := slices.ContainsFunc(usable[i].Anchors, func(a Anchor) bool { return a.ID() == d.Anchors[0].ID() })
			if d.Ref != usable[i].Ref || len(d.Anchors) != 1 || !named || cost(d.Anchors[0]) > cost(usable[i].Anchors[0]) {
				t.Fatalf("the plan has %+v for %+v", d, usable[i])
			}
		}
	}
}
