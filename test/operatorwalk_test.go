//go:build unix

package test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var (
	walkSeed   = flag.Uint64("walk.seed", 1, "the seed of the operator's random steps")
	walkRounds = flag.Int("walk.rounds", 2, "how many times the operator takes each kind of step")
)

// A walk is an operator who follows the guides through changes and mishaps, and what the swarm must then say.
type walk struct {
	*swarm
	t   *testing.T
	rng *rand.Rand
	// witness is a donor, from which a restored server hears what it lacks.
	witness  *machine
	donating *daemon
	// backup and snapshot are earlier states of the server's data folder. The snapshot is empty once it has been used.
	backup, snapshot string

	// made counts the things that have been named.
	made int
	// files has the file of each version, by the start of its hash.
	files map[string]string
	// released and staged have the version of each model, in the same form.
	released, staged map[string]string
	banned           []netip.Prefix
	revoked          []catalog.Key
	// revokedDonors all have the enrolled invite with the key club.
	revokedDonors []wire.PeerID
	club          catalog.Key
}

func TestNoSequenceOfTheOperatorsStepsUndoesAChange(t *testing.T) {
	t.Parallel()
	w := newWalk(t)
	w.take(w.usualSteps())
}

func TestNoHasteOrKilledCommandOfTheOperatorsUndoesAChange(t *testing.T) {
	t.Parallel()
	w := newWalk(t)
	w.club = mustParseInvite(t, w.operator.run("enrol", "club")).Ticket.Key()
	steps := w.usualSteps()
	maps.Copy(steps, map[string]func(){
		"kill a command":                 w.killABan,
		"revoke a donor":                 w.revokeDonor,
		"restore, and revoke too early":  func() { w.recoverBy(w.restore, w.revoke, w.revokeDonor) },
		"restore, and release too early": w.releaseWhatWasGivenUp,
		"roll back, and ban too early":   func() { w.recoverBy(w.rollBack, w.ban) },
	})
	w.take(steps)
}

func newWalk(t *testing.T) *walk {
	w := &walk{
		swarm: newReadySwarm(t), t: t, rng: rand.New(rand.NewPCG(*walkSeed, 0)),
		files: make(map[string]string), released: make(map[string]string), staged: make(map[string]string),
	}
	w.witness = w.volunteer()
	w.donating = w.witness.donate(walkDiskCopies)
	w.publishAs(model, w.released)
	w.backUp()
	return w
}

func (w *walk) usualSteps() map[string]func() {
	return map[string]func(){
		"publish": func() { w.publishAs(w.someName(), w.released) },
		"stage":   func() { w.publishAs(w.someName(), w.staged, "--staged") },
		"release": w.release, "withdraw": w.withdraw, "ban": w.ban, "revoke": w.revoke,
		"back up": w.backUp, "take a snapshot": w.takeSnapshot,
		"restore":                    func() { w.recoverBy(w.restore) },
		"roll back":                  func() { w.recoverBy(w.rollBack) },
		"restore, and ban too early": func() { w.recoverBy(w.restore, w.ban) },
		"move":                       func() { w.recoverBy(w.restore, w.readdress) },
	}
}

// take takes each step once in a round, in a random order, and checks the swarm after each.
func (w *walk) take(steps map[string]func()) {
	t := w.t
	for range *walkRounds {
		names := slices.Sorted(maps.Keys(steps))
		w.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		for _, name := range names {
			t.Log("the next step:", name)
			held := len(w.witness.slices(wire.Donor))
			steps[name]()
			w.checkSwarm()
			if now := len(w.witness.slices(wire.Donor)); now < held {
				t.Fatalf("the donor had %d slices, and has %d", held, now)
			}
		}
	}
}

// walkDiskCopies is the donor's room, in models. It never has to delete a version.
const walkDiskCopies = 200

func (w *walk) someName() string { return []string{model, "other"}[w.rng.IntN(2)] }

func shortHash(m catalog.Model) string { return fmt.Sprintf("%.12s", m.Manifest) }

func (w *walk) publishAs(name string, into map[string]string, flags ...string) {
	w.made++
	file := generate(w.t, 100+w.made)
	var m catalog.Model
	w.operator.query(&m, append([]string{"publish", file, "--name", name, "--no-profile"}, flags...)...)
	into[name] = shortHash(m)
	w.files[shortHash(m)] = file
}

func (w *walk) release() {
	for _, name := range slices.Sorted(maps.Keys(w.staged)) {
		w.operator.run("release", name)
		w.released[name] = w.staged[name]
	}
	clear(w.staged)
}

func (w *walk) withdraw() {
	if names := slices.Sorted(maps.Keys(w.released)); len(names) > 0 {
		name := names[w.rng.IntN(len(names))]
		w.operator.run("withdraw", name)
		delete(w.released, name)
	}
}

func (w *walk) nextBan() netip.Prefix {
	return netip.MustParsePrefix(fmt.Sprintf("198.18.%d.0/24", len(w.banned)))
}

func (w *walk) ban() {
	w.banned = append(w.banned, w.nextBan())
	w.operator.run("ban", w.banned[len(w.banned)-1].String())
}

func (w *walk) revoke() {
	w.made++
	name := fmt.Sprint("member", w.made)
	w.revoked = append(w.revoked, mustParseInvite(w.t, w.operator.run("invite", name)).Ticket.Key())
	w.operator.run("invite", "--revoke", name)
}

// revokeDonor enrols a donor by its id, and then revokes and removes it, in either order.
func (w *walk) revokeDonor() {
	id := wire.PeerID(catalog.NewSigner().Key())
	check(w.t, folderOf(w.t, w.operator).Vouch(id))
	commands := [][]string{{"invite", "--revoke"}, {"enrol", "--remove"}}
	for _, i := range w.rng.Perm(len(commands)) {
		w.operator.run(append(commands[i], catalog.Key(id.VouchKey()).String())...)
	}
	w.revokedDonors = append(w.revokedDonors, id)
}

// killABan kills a command at some point of its work, and runs it again.
func (w *walk) killABan() {
	command := w.operator.begin("ban", w.nextBan().String())
	time.Sleep(time.Duration(w.rng.IntN(60)) * time.Millisecond)
	_ = command.cmd.Process.Kill() // It may have finished.
	command.wait()
	w.ban()
}

func (w *walk) releaseWhatWasGivenUp() {
	name := w.someName()
	w.publishAs(name, w.staged, "--staged")
	w.backUp()
	w.publishAs(name, w.staged, "--staged")
	w.recoverBy(w.restore, func() { w.operator.run("release", name) })
}

func (w *walk) readdress() {
	w.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", w.tracker.ID[:], w.trackerAddr()))
}

// backUp copies what the guide says to.
func (w *walk) backUp() {
	w.awaitCatalog()
	w.backup = w.t.TempDir()
	check(w.t, os.CopyFS(filepath.Join(w.backup, "operator"), os.DirFS(filepath.Join(w.operator.data, "operator"))))
	for _, role := range []string{"tracker", "seed"} {
		check(w.t, os.Mkdir(filepath.Join(w.backup, role), 0o700))
		check(w.t, os.Link(filepath.Join(w.operator.data, role, node.KeyFile), filepath.Join(w.backup, role, node.KeyFile)))
	}
}

func (w *walk) restore() {
	check(w.t, os.RemoveAll(w.operator.data))
	check(w.t, os.CopyFS(w.operator.data, os.DirFS(w.backup)))
}

// takeSnapshot sets the server's very files aside, so that they keep their times, and goes on with a copy.
func (w *walk) takeSnapshot() {
	w.recoverBy(func() {
		w.snapshot = filepath.Join(w.t.TempDir(), "snapshot")
		check(w.t, os.Rename(w.operator.data, w.snapshot))
		check(w.t, os.CopyFS(w.operator.data, os.DirFS(w.snapshot)))
	})
}

// rollBack goes back to the snapshot. Without one, the server has only been killed.
func (w *walk) rollBack() {
	if w.snapshot != "" {
		check(w.t, os.RemoveAll(w.operator.data))
		check(w.t, os.Rename(w.snapshot, w.operator.data))
		w.snapshot = ""
	}
}

var askedToPublish = regexp.MustCompile("`kestrel publish FILE ([^`]*)` for its version ([0-9a-f]+)")

// recoverBy kills the server, takes some steps, and then does what the guide says to do after a restore.
func (w *walk) recoverBy(steps ...func()) {
	w.awaitWitness()
	w.seed.kill()
	w.tracker.kill()
	w.donating.kill() // A donor that starts again dials at once.
	for _, step := range steps {
		step()
	}
	w.startTracker()
	w.startSeed()
	w.donating = w.witness.donate(walkDiskCopies)
	var advice string
	eventually(w.t, "the folder has all that the donor has", func() bool {
		catchUp := w.operator.begin("catch-up")
		catchUp.succeed()
		advice += catchUp.stderr.String()
		return w.catalog().Follows(w.heard(w.witness, wire.Donor))
	})
	for _, asked := range askedToPublish.FindAllStringSubmatch(advice, -1) {
		w.operator.run(append([]string{"publish", w.files[asked[2]], "--no-profile"}, strings.Fields(asked[1])...)...)
	}
}

func (w *walk) awaitWitness() {
	eventually(w.t, "the donor has the folder's catalogue", func() bool { return w.heard(w.witness, wire.Donor).Stamp() == w.catalog().Stamp() })
}

func (w *walk) checkSwarm() {
	w.awaitWitness()
	c := w.catalog()
	versions := func(models []catalog.Model) map[string]string {
		byName := make(map[string]string)
		for _, m := range models {
			byName[m.Name] = shortHash(m)
		}
		return byName
	}
	if !maps.Equal(versions(c.Models), w.released) || !maps.Equal(versions(c.Staged), w.staged) {
		w.t.Fatalf("the swarm has released %v and staged %v, want %v and %v", versions(c.Models), versions(c.Staged), w.released, w.staged)
	}
	if len(c.BannedNetworks) != len(w.banned) || slices.ContainsFunc(w.revoked, c.Honours) {
		w.t.Fatalf("the swarm has %+v, want %v banned and %v revoked", c.Access, w.banned, w.revoked)
	}
	if slices.ContainsFunc(w.revokedDonors, func(id wire.PeerID) bool { return c.Denies(id, netip.Addr{}, w.club) == wire.Admitted }) {
		w.t.Fatalf("the swarm has %+v, which admits one of %v", c.Access, w.revokedDonors)
	}
	for name, version := range w.released {
		w.volunteer().begin("run", "--max-tokens", "3", name, prompt).wantReply(reference(w.t, w.files[version], prompt, 3))
	}
}
