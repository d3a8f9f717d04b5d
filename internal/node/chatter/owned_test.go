package chatter_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
)

func (u *user) guestChat(model string) error {
	request := engine.Request{Messages: []engine.Message{{Role: "user", Content: longPrompt()}}, MaxTokens: 4}
	_, err := u.Chat(chatter.AsGuest(u.t.Context()), model, request, chatter.Callbacks{Piece: func(engine.Piece) error { return nil }})
	return err
}

func TestAGuestsChatEvictsNothingOfTheOwners(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(u *user){
		"at once":         func(*user) {},
		"after a restart": (*user).restart,
		"in the folder of an earlier version": func(u *user) {
			must(0, os.RemoveAll(filepath.Join(u.cfg.DataDir, "owned")))(u.t)
			u.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 4000 + 3*2000})
			u.publishOther("second", 1)
			u.publishOther("third", 2)
			u.fill(u.model)
			then(u)
			must(0, u.guestChat("second"))(t)
			must(0, u.guestChat("third"))(t)
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestAGuestIsToldIfTheOwnersModelsLeaveNoRoom(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
	u.publishOther("other", 1)
	u.fill(u.model)
	if err := u.guestChat("other"); err == nil || !strings.Contains(err.Error(), "--api-key") {
		t.Errorf("the chat gave %v", err)
	}
	must(0, u.guestChat(u.model))(t)
	must(0, u.chat("other", "hello"))(t)
}

// A packaged service runs as a user of its own, so all of its chats are guests'.
func TestGuestsShareACacheThatTheOwnerDoesNotUse(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{DiskBytes: 4000 + 2*2000})
	u.publishOther("other", 1)
	must(0, u.guestChat(u.model))(t)
	u.restart()
	must(0, u.guestChat("other"))(t)
}

// An engine saves a turn's slices again after the turn, when its context has gone.
func TestSavingAGuestsTurnAgainEvictsNothingOfTheOwners(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 4000 + 2000})
	other, _ := u.publishOther("other", 1)
	u.fill(u.model)
	p := must(u.Pager(t.Context(), "other"))(t)
	ctx := pager.Sparing(t.Context(), s.Model.Contains)
	must(p.Acquire(ctx, other.DenseSlices()))(t)()
	last := other.Len() - 1
	must(0, p.Refetch(t.Context(), []int{last}))(t)
	data := must(p.Read(ctx, last, nil))(t)
	must(0, p.Refetch(t.Context(), []int{last - 1}))(t)
	must(0, p.Refetch(t.Context(), []int{last - 2}))(t)
	must(0, p.Restore(last, data))(t)
	u.wantOffline(u.model, s.File)
}

func TestAGuestSharesTheWeightsThatANewVersionHasKept(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() / 4})
	must(0, u.chat(u.model, longPrompt()))(t)
	u.publishNewHeader()
	u.wantGuestToSpare(s.Model)

	// Under another name the same weights are another model's. That chat either finds room, or is refused with advice.
	u.publish("twin", s.File)
	if err := u.guestChat("twin"); err != nil && !strings.Contains(err.Error(), "--api-key") {
		t.Errorf("the chat gave %v", err)
	}
}

// wantGuestToSpare has a guest chat with the successor of a version that fills the cache. That must be refused with a remedy
// that works, and evict nothing.
func (u *user) wantGuestToSpare(replaced *manifest.Manifest) {
	u.t.Helper()
	before := u.held(replaced)
	if err := u.guestChat(u.model); err == nil || !strings.Contains(err.Error(), "kestrel rm --withdrawn") {
		u.t.Errorf("the chat gave %v", err)
	}
	if held := u.held(replaced); held != before {
		u.t.Errorf("%d of the replaced version's %d slices are left", held, before)
	}
	must(u.Prune(u.t.Context()))(u.t)
	must(0, u.guestChat(u.model))(u.t)
}

func TestAGuestEvictsNothingOfAReplacedVersion(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	chatted := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() / 4})
	must(0, chatted.chat(chatted.model, longPrompt()))(t)
	pulled := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 4000 + 3*2000})
	pulled.pull(pulled.model)
	next, _ := chatted.publishOther(chatted.model, 1)
	pulled.awaitListing(next, true)

	chatted.wantGuestToSpare(s.Model)
	must(0, pulled.guestChat(pulled.model))(t)
	if held := pulled.held(s.Model); held != s.Model.Len() {
		t.Errorf("%d of the pulled version's %d slices are left", held, s.Model.Len())
	}
}

// The guest has room for only a few experts, although most of the cache holds its model's own weights.
func TestAGuestChatsInTheRoomThatAReplacedVersionLeaves(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() / 4})
	must(0, u.chat(u.model, longPrompt()))(t)
	u.publishNewHeader()
	u.cfg.DiskBytes += 4000 + 2000
	u.restart()
	before := u.held(s.Model)
	must(0, u.guestChat(u.model))(t)
	if held := u.held(s.Model); held < before {
		t.Errorf("%d of the replaced version's %d slices are left", held, before)
	}
}

func TestAGuestSparesWhatAPulledVersionSharesWithTheNewOne(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 4000 + 3*2000})
	u.fill(u.model)
	_, file := copyInto(t, "tuned", s.File)
	data := must(os.ReadFile(file))(t)
	for i := len(data) / 2; i < len(data); i++ {
		data[i] ^= 1
	}
	must(0, os.WriteFile(file, data, 0o600))(t)
	u.publish(u.model, file)
	must(0, u.guestChat(u.model))(t)
	if held := u.held(s.Model); held != s.Model.Len() {
		t.Errorf("%d of the pulled version's %d slices are left", held, s.Model.Len())
	}
}

func TestAnUpgradeLeavesAPartlyCachedModelToGuests(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{DiskBytes: 4000 + 2*2000, OwnedByService: true})
	u.publishOther("other", 1)
	must(0, u.chat(u.model, longPrompt()))(t)
	must(0, os.RemoveAll(filepath.Join(u.cfg.DataDir, "owned")))(t)
	u.restart()
	must(0, u.guestChat("other"))(t)
}

func TestAnUpgradeKeepsAPersonsTurnFromGuests(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{DiskBytes: 4000 + 2*2000})
	u.publishOther("other", 1)
	must(0, u.chat(u.model, longPrompt()))(t)
	must(0, os.RemoveAll(filepath.Join(u.cfg.DataDir, "owned")))(t)
	u.restart()
	before := u.held(u.swarm.Model)
	if err := u.guestChat("other"); u.held(u.swarm.Model) != before {
		t.Errorf("%d of the owner's %d slices are left, and the chat gave %v", u.held(u.swarm.Model), before, err)
	}
}

func TestAGuestSparesAModelThatAnEarlierVersionHasPulledSince(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 4000 + 3*2000})
	u.publishOther("other", 1)
	u.fill(u.model)
	// An earlier version's pull leaves no mark.
	must(0, os.Remove(filepath.Join(u.cfg.DataDir, "owned", s.Model.Hash().String())))(t)
	u.restart()
	must(0, u.guestChat(u.model))(t)
	u.restart()
	must(0, u.guestChat("other"))(t)
	u.wantOffline(u.model, s.File)
}

func TestAnUpgradeKeepsAnEarlierVersionsWordThatAWholeModelIsNobodys(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
	u.publishOther("other", 1)
	u.fill(u.model)
	// That version marked the owner's models, and nothing else.
	owned := filepath.Join(u.cfg.DataDir, "owned")
	must(0, os.RemoveAll(owned))(t)
	must(0, os.Mkdir(owned, 0o700))(t)
	u.restart()
	must(0, u.guestChat("other"))(t)
}

func TestAModelThatGuestsHaveFetchedInFullIsNotTheOwners(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
	u.publishOther("other", 1)
	must(0, u.guestChat(u.model))(t)
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	s.Await("the rest of the model", func() bool { return u.held(s.Model) == s.Model.Len() })
	// The download stands for the one that follows a guest's chats, which leaves no mark.
	_ = os.Remove(filepath.Join(u.cfg.DataDir, "owned", s.Model.Hash().String()))
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalNone))(t)
	u.stopKeeping(s.Model)
	u.restart()
	must(0, u.guestChat("other"))(t)
}

func TestAGuestSparesTheCopyOfAFileThatWasOnceImportedInPlace(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 4000 + 3*2000})
	u.publishOther("other", 1)
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	must(u.Copy(t.Context(), u.model, file))(t)
	u.restart()
	must(0, u.guestChat("other"))(t)
	must(0, os.Remove(file))(t)
	u.wantOffline(u.model, s.File)
}

func TestAModelThatIsRemovedInOneSwarmStaysTheOwnersInAnother(t *testing.T) {
	t.Parallel()
	first := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), DiskBytes: first.Model.Bytes() + 4000 + 3*2000}
	u := newUser(t, first, cfg)
	u.fill(u.model)
	u.Close()
	u = newUser(t, nodetest.New(t), cfg)
	u.fill(u.model)
	must(u.Remove(t.Context(), u.model))(t)
	u.Close()

	u = newUser(t, first, cfg)
	u.publishOther("other", 1)
	must(0, u.guestChat("other"))(t)
	u.wantOffline(u.model, first.File)
}

func TestAGuestSparesATurnThatTheOwnerHadWithAnEarlierVersionSince(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: 4000 + 2*2000})
	u.publishOther("other", 1)
	must(0, u.chat(u.model, longPrompt()))(t)
	// An earlier version's chat leaves no mark.
	must(0, os.Remove(filepath.Join(u.cfg.DataDir, "owned", s.Model.Hash().String())))(t)
	u.restart()
	before := u.held(s.Model)
	_ = u.guestChat("other") // A refusal would keep the promise.
	if held := u.held(s.Model); held < before {
		t.Errorf("%d of the owner's %d slices are left", held, before)
	}
}

func TestAGuestSparesWhatTheOwnerMayHaveUsedWithAnEarlierVersionAfterOtherGuests(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: 4000 + 2*2000})
	u.publishOther("other", 1)
	must(0, u.guestChat(u.model))(t)
	// 9144a3cb left the first file. A still earlier version's chat only empties the second, if its weights are there already.
	must(0, os.WriteFile(filepath.Join(u.cfg.DataDir, "owned", "watching"), nil, 0o600))(t)
	must(0, os.WriteFile(filepath.Join(u.cfg.DataDir, "format-2"), nil, 0o600))(t)
	u.restart()
	before := u.held(s.Model)
	_ = u.guestChat("other") // A refusal keeps the promise.
	if held := u.held(s.Model); held < before {
		t.Errorf("%d of the owner's %d slices are left", held, before)
	}

	// Only the first start after that version takes models for the owner's.
	must(u.Remove(t.Context(), u.model))(t)
	must(0, u.guestChat("other"))(t)
	u.restart()
	must(0, u.guestChat(u.model))(t)
}

func TestAnUpgradeKeepsAnEarlierVersionsWordThatAPartlyCachedModelIsNobodys(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{DiskBytes: 4000 + 2*2000})
	u.publishOther("other", 1)
	must(0, u.guestChat(u.model))(t)
	owned := filepath.Join(u.cfg.DataDir, "owned")
	must(0, os.RemoveAll(owned))(t)
	must(0, os.Mkdir(owned, 0o700))(t)
	u.restart()
	must(0, u.guestChat("other"))(t)
}
