package publish

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

var (
	walkSeed   = flag.Uint64("walk.seed", 1, "the seed of the random steps")
	walkRounds = flag.Int("walk.rounds", 3, "how many times each kind of step is taken")
)

// A walk is an operator among publishers, successors and thieves, and what the swarm must say after each of their steps.
type walk struct {
	t   *testing.T
	rng *rand.Rand
	// f is the operator's folder, backup an earlier copy, and swarm the catalogue that the members have taken.
	f, backup *Folder
	swarm     []byte
	made      uint64

	released map[string]manifest.Hash
	// versions has every version that the operator or a publisher has released.
	versions []manifest.Hash
	banned   []netip.Prefix
	// publishers may publish, and the others have lost a power for good.
	publishers, dismissed, revoked, unenrolled []catalog.Key
}

func TestNobodyGainsAPowerByARestoreATheftOrATakeover(t *testing.T) {
	t.Parallel()
	w := &walk{t: t, rng: rand.New(rand.NewPCG(*walkSeed, 0)), released: make(map[string]manifest.Hash)}
	w.use(newPublicFolder(t))
	w.swarm = must(w.f.Envelope())
	w.backUp()
	steps := map[string]func(){
		"publish": w.publish, "withdraw": w.withdraw, "ban": w.ban, "revoke": w.revoke, "unenrol": w.unenrol,
		"allow a publisher": w.allow, "dismiss a publisher": w.dismiss, "publishers ask": w.submit,
		"back up": w.backUp, "restore": func() { w.restore() }, "restore, and act too early": func() { w.restore(w.ban, w.revoke, w.unenrol) },
		"theft": w.theft, "takeover": w.takeover,
	}
	for range *walkRounds {
		names := slices.Sorted(maps.Keys(steps))
		w.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		for _, name := range names {
			t.Log("the next step:", name)
			steps[name]()
			w.announce(w.f)
			w.checkSwarm()
		}
	}
}

// use makes a folder the operator's, in touch with the swarm.
func (w *walk) use(f *Folder) {
	w.f = f.WithCopies(func() []Copy { return []Copy{{Envelope: w.swarm, Confirmed: true, Newest: true}} })
}

func (w *walk) announce(from *Folder) {
	if !must(from.Catalog()).Follows(must(catalog.Inspect(w.swarm))) {
		w.t.Fatal("the members refuse the catalogue")
	}
	w.swarm = must(from.Envelope())
}

func (w *walk) next() uint64 {
	w.made++
	return w.made
}

func (w *walk) noteRelease(name string, h manifest.Hash) {
	w.released[name] = h
	w.versions = append(w.versions, h)
}

func (w *walk) publish() {
	name := fmt.Sprint("m", w.rng.IntN(2))
	w.noteRelease(name, publishTiny(w.t, w.f, name, w.next()))
}

func (w *walk) withdraw() {
	if names := slices.Sorted(maps.Keys(w.released)); len(names) > 0 {
		name := names[w.rng.IntN(len(names))]
		check(w.t, w.f.Withdraw(name))
		delete(w.released, name)
	}
}

func (w *walk) ban() {
	w.banned = append(w.banned, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(len(w.banned) >> 8), byte(len(w.banned))}), 24))
	check(w.t, w.f.Ban(nil, w.banned[len(w.banned)-1:]))
}

func (w *walk) revoke() {
	name := fmt.Sprint("member", w.next())
	w.revoked = append(w.revoked, must(w.f.NamedInvite(name)).Ticket.Key())
	check(w.t, w.f.Revoke(name))
}

func (w *walk) unenrol() {
	name := fmt.Sprint("donor", w.next())
	w.unenrolled = append(w.unenrolled, must(w.f.Enrol(name)).Ticket.Key())
	check(w.t, w.f.Unenrol(name))
}

func (w *walk) allow() {
	w.publishers = append(w.publishers, must(AllowPublisher(w.f, fmt.Sprint("publisher", w.next()), []string{"p*"})).Ticket.Key())
}

func (w *walk) dismiss() {
	if len(w.publishers) > 1 {
		must(AllowPublisher(w.f, w.publishers[0].String(), nil))
		w.dismissed = append(w.dismissed, w.publishers[0])
		w.publishers = w.publishers[1:]
	}
}

// submit has everybody who is or was a publisher try her own name, and the operator's.
func (w *walk) submit() {
	for _, ticket := range slices.Concat(w.dismissed[max(0, len(w.dismissed)-2):], w.publishers[:min(2, len(w.publishers))]) {
		for _, name := range []string{"p", "m0"} {
			s := staging(w.t, name, w.next())
			allowed := name == "p" && slices.Contains(w.publishers, ticket)
			if err := Submit(w.f, ticket, s); (err == nil) != allowed {
				w.t.Fatalf("staging %s, which is allowed: %v, gives %v", name, allowed, err)
			}
			if allowed {
				check(w.t, Submit(w.f, ticket, Submission{Action: Release, Entry: s.Entry}))
				w.noteRelease(name, s.Entry.Manifest)
			}
		}
	}
}

func (w *walk) backUp() { w.backup = backUp(w.t, w.f) }

func (w *walk) restore(tooEarly ...func()) {
	w.f = backUp(w.t, w.backup)
	for _, step := range tooEarly {
		step()
	}
	w.use(w.f)
	must(w.f.CatchUp(Unchosen, false))
}

// usurp has somebody undo what the operator has done, and publish a model of his own.
func (w *walk) usurp(his *Folder) {
	check(w.t, his.Lift(nil, w.banned))
	publishTiny(w.t, his, "m0", w.next())
	for _, key := range slices.Concat(w.dismissed, w.unenrolled) {
		must(AllowPublisher(his, key.String(), []string{"*"}))
	}
	check(w.t, his.Revoke(PublicInvite))
	w.announce(his)
	if w.f.Ban(nil, networks("192.0.2.0/24")) == nil {
		w.t.Fatal("the operator's folder signs on")
	}
}

func (w *walk) theft() {
	w.usurp(backUp(w.t, w.f))
	check(w.t, w.f.RotateStolenKey())
	w.backUp() // The guide asks for that.
}

func (w *walk) takeover() {
	w.usurp(must(takeOver(w.t, w.f, appointed(w.t, w.f))))
	check(w.t, NameSuccessor(w.f, catalog.Key{}))
}

func (w *walk) checkSwarm() {
	c := must(catalog.Inspect(w.swarm))
	released := make(map[string]manifest.Hash)
	for _, m := range c.Models {
		released[m.Name] = m.Manifest
	}
	if !maps.Equal(released, w.released) || len(c.BannedNetworks) != len(w.banned) || !c.HasPublicInvite() || c.DiscardsRetired() {
		w.t.Fatalf("the swarm says %q, want %v released and %v banned", facts(c), w.released, w.banned)
	}
	mayPublish := func(key catalog.Key) bool { return c.MayPublish(key, "p") }
	if slices.ContainsFunc(w.revoked, c.Honours) || slices.ContainsFunc(w.unenrolled, c.IsEnrolled) || slices.ContainsFunc(slices.Concat(w.dismissed, w.unenrolled), mayPublish) {
		w.t.Fatalf("somebody has a power back: %q", facts(c))
	}
	known := manifestsOf(append(Retired(w.f, c), c.Models...))
	if lost := without(w.versions[max(0, len(w.versions)-catalog.MaxRetired/2):], known...); len(lost) > 0 {
		w.t.Fatalf("the versions %v are neither listed nor retired", lost)
	}
}
