package chatter_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// publishNewHeader replaces the swarm's first model with a version that differs only in its header.
func (u *user) publishNewHeader() (m *manifest.Manifest, file string) {
	_, file = copyInto(u.t, "new", u.swarm.File)
	opened := must(gguf.Open(file))(u.t)
	name, _ := opened.Metadata.String("general.name")
	opened.Close()
	data := must(os.ReadFile(file))(u.t)
	key := bytes.Index(data, []byte("general.name"))
	data[key+bytes.Index(data[key:], []byte(name))] ^= 1
	must(0, os.WriteFile(file, data, 0o600))(u.t)
	return u.publish(u.model, file), file
}

func TestRemovingAReplacedVersionLeavesTheListedOneRunning(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(u *user){
		"by its name": func(u *user) { must(u.Remove(u.t.Context(), inventory.FullName(u.swarm.Model)))(u.t) },
		"by pruning":  func(u *user) { must(u.Prune(u.t.Context()))(u.t) },
		"from a full cache": func(u *user) {
			u.SetLimits(node.Limits{DiskBytes: u.swarm.Model.Bytes()})
			must(u.Prune(u.t.Context()))(u.t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			u.pull(u.model)
			_, file := u.publishNewHeader()
			remove(u)
			if u.held(s.Model) == s.Model.Len() {
				t.Error("the old header is still here")
			}
			u.wantOffline(u.model, file)
		})
	}
}

func TestPruneFreesWhatOnlyARemovedModelShares(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.publish("twin", s.File)
	u.pull(u.model)
	u.pull("twin")
	u.withdraw(s.Model)
	must(u.Remove(t.Context(), "twin"))(t)
	must(u.Prune(t.Context()))(t)
	if held := u.held(s.Model); held > 0 {
		t.Errorf("%d slices are left", held)
	}
}

func TestPruneKeepsAModelThatAnEarlierVersionHasPulledAgain(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	next, file := u.publishNewHeader()
	u.pull(u.model)
	must(u.Remove(t.Context(), u.model))(t)
	u.pull(u.model)
	// An earlier version's pull leaves the marks of the removal.
	must(0, u.Metadata().MarkRemoved(s.Model))(t)
	must(0, u.Metadata().MarkRemoved(next))(t)
	u.restart()
	must(u.Prune(t.Context()))(t)
	u.wantOffline(u.model, file)
}

func TestARefusedRemovalLeavesTheBackgroundPull(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	defer u.Store().Cache.Hold(retain.Pull, s.Model.Slice(0).Hash)()
	if _, err := u.Remove(t.Context(), u.model); err == nil {
		t.Error("the slices of a running pull were deleted")
	}
	if goal, _ := u.IdleGoal(s.Model); goal != inventory.GoalWhole {
		t.Errorf("the goal is now %q", goal)
	}
}

func TestABackgroundPullOfAWithdrawnModelCanBeCancelled(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.SetLimits(node.Limits{IdleHalted: "not now"})
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	u.withdraw(s.Model)
	if m := must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalNone))(t); m.IdleGoal != inventory.GoalNone {
		t.Errorf("the goal is %q", m.IdleGoal)
	}
}

func TestPruneLetsABackgroundPullFollowTheNewVersion(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	next, _ := u.publishNewHeader()
	must(u.Prune(t.Context()))(t)
	if goal, _ := u.IdleGoal(next); goal != inventory.GoalWhole {
		t.Errorf("the new version's goal is %q", goal)
	}
}

func TestRemovingAVersionFirstHearsOfItsReplacement(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	u.Close()
	_, file := newUser(t, s, node.Config{}).publishNewHeader()
	u.restart()
	must(u.Remove(t.Context(), inventory.FullName(s.Model)))(t)
	u.wantOffline(u.model, file)
}

func TestAReplacedVersionStaysIfTheNewHeaderWouldNotFit(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
	u.pull(u.model)
	from := must(gguf.Open(s.File))(t)
	defer from.Close()
	metadata := append(slices.Clone(from.Metadata), gguf.KV{Key: "general.description", Value: strings.Repeat("x", 3000)})
	var longer bytes.Buffer
	must(0, gguf.Write(&longer, must(gguf.NewHeader(metadata, slices.Clone(from.Tensors)))(t), func(tensor gguf.Tensor, w io.Writer) error {
		old, _ := from.Tensor(tensor.Name)
		_, err := io.Copy(w, io.NewSectionReader(from, old.Offset, old.Bytes()))
		return err
	}))(t)
	_, file := copyInto(t, "longer", s.File)
	must(0, os.WriteFile(file, longer.Bytes(), 0o600))(t)
	u.publish(u.model, file)
	if _, err := u.Prune(t.Context()); err == nil {
		t.Error("the old version was removed")
	}
	u.wantOffline(inventory.FullName(s.Model), s.File)
}

func TestAReplacedVersionStaysWhileTheNewManifestCannotBeHad(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	next, _ := u.publishNewHeader()
	u.Close()
	for _, file := range u.libraryFiles(next.Hash().String() + ".*") {
		must(0, os.Remove(file))(t)
	}
	u.cfg.Paused = "offline"
	u.restart()
	if _, err := u.Remove(t.Context(), inventory.FullName(s.Model)); err == nil || u.held(s.Model) < s.Model.Len() {
		t.Errorf("the removal gave %v, and left %d slices", err, u.held(s.Model))
	}
	must(u.Remove(t.Context(), u.model))(t)
}

func TestAnOldFailureToSaveDoesNotStopARemoval(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	slice := s.Model.Slice(s.Model.Len() - 1)
	obstacle := filepath.Join(u.Store().Dir(), fmt.Sprintf("%v-%d-%d", slice.Hash, slice.Bytes, slice.ChunkBytes))
	must(0, os.MkdirAll(filepath.Join(obstacle, "folder"), 0o700))(t)
	ctx, stop := context.WithCancel(t.Context())
	var pulling sync.WaitGroup
	pulling.Go(func() { u.Pull(ctx, u.model, true) })
	s.Await("a save to fail", func() bool { return u.Store().Save(t.Context(), []manifest.Hash{slice.Hash}) != nil })
	stop()
	pulling.Wait()
	must(0, os.RemoveAll(obstacle))(t)
	u.pull(u.model)
	u.publishNewHeader()
	must(u.Prune(t.Context()))(t)
}
