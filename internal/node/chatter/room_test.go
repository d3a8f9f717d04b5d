package chatter_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// longPrompt uses many experts of each layer at once.
func longPrompt() string {
	var prompt strings.Builder
	for i := range 100 {
		fmt.Fprintf(&prompt, "word%d ", i)
	}
	return prompt.String()
}

// duringReply calls f while a chat holds its model's dense weights, and returns both errors.
func (u *user) duringReply(f func() error) error {
	var inner error
	begun := false
	request := engine.Request{Messages: []engine.Message{{Role: "user", Content: "hello"}}, MaxTokens: 4}
	_, err := u.Chat(u.t.Context(), u.model, request, chatter.Callbacks{Piece: func(engine.Piece) error {
		if !begun {
			begun = true
			inner = f()
		}
		return nil
	}})
	return errors.Join(err, inner)
}

func TestAChatAsksForLessBesideAnotherModelsChat(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{DiskBytes: 2*4000 + 2*2000})
	u.publishOther("other", 1)
	must(0, u.duringReply(func() error { return u.chat("other", longPrompt()) }))(t)
}

func TestChatsThatDoNotFitTogetherTakeTurns(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{DiskBytes: 4000 + 2000})
	u.publishOther("other", 1)
	done := make(chan error)
	go func() { done <- u.chat("other", longPrompt()) }()
	must(0, errors.Join(u.chat(u.model, longPrompt()), <-done))(t)
}

func TestALoadedModelFollowsALoweredCache(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	must(0, u.chat(u.model, "hello"))(t)
	u.SetLimits(node.Limits{DiskBytes: 4000 + 2000})
	must(0, u.chat(u.model, longPrompt()))(t)
}

func TestAnExportFindsRoomBesideAChat(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{DiskBytes: 4000 + 2*2000})
	_, file := u.publishOther("other", 1)
	must(0, u.duringReply(func() error {
		wantExport(t, u.Chatter, "other", file)
		return nil
	}))(t)
}

func TestAFetchInIdleTimeEvictsNothing(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
	u.pull(u.model)
	other, _ := u.publishOther("other", 1)
	must(u.Show(t.Context(), "other"))(t)
	if err := u.Exchange().Fetch(t.Context(), wire.ClassExtra, other.Ref(5)); err == nil || u.held(s.Model) < s.Model.Len() {
		t.Errorf("the fetch gave %v, and left %d of %d slices", err, u.held(s.Model), s.Model.Len())
	}
}

func TestPullNeedsNoTrackerForThePopularExperts(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	s.Seed.Close()
	s.Tracker.Close()
	u.restart()
	must(u.Pull(t.Context(), u.model, false))(t)
}

func TestTwoChatsEndAlthoughTheCacheIsLoweredUnderThem(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.publishOther("other", 1)
	// The first chat holds its dense weights until the second has ended.
	must(0, u.duringReply(func() error {
		lower := sync.OnceFunc(func() { u.SetLimits(node.Limits{DiskBytes: 4000 + 2000}) })
		request := engine.Request{Messages: []engine.Message{{Role: "user", Content: "hello"}}, MaxTokens: 3}
		_, err := u.Chat(t.Context(), "other", request, chatter.Callbacks{Piece: func(engine.Piece) error {
			lower()
			return nil
		}})
		return err
	}))(t)
}

func TestTheOrderOfUseOutlivesARestart(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: 2 * s.Model.Bytes()})
	u.publishOther("unused", 1)
	u.publishOther("new", 2)
	u.fill(u.model)
	u.fill("unused")
	must(0, u.chat(u.model, "hello"))(t)
	u.restart()
	u.pull("new")
	u.SetPaused("offline")
	must(0, u.chat(u.model, "hello"))(t)
}
