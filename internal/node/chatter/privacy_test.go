package chatter_test

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestNoWordOfAChatLeavesTheMachine(t *testing.T) {
	s := nodetest.New(t)
	tap := new(wiretap)
	n := s.StartChatter(node.Config{Edge: tap})
	const prompt = "unmistakable confidential question"
	var reply strings.Builder
	request := engine.Request{Messages: []engine.Message{{Role: "user", Content: prompt}}, MaxTokens: 40}
	_, err := n.Chat(t.Context(), s.Model.Name(), request, chatter.Callbacks{Piece: func(p engine.Piece) error {
		reply.WriteString(p.Content)
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	self := n.Self()
	n.Close()

	if !tap.heard(string(self.ID[:])) {
		t.Fatal("the wiretap is not working: the recorded traffic lacks even the chatter's own id")
	}
	for word := range strings.FieldsSeq(prompt + " " + reply.String()) {
		// A word of five letters or fewer could be in the traffic by chance.
		if len(word) > 5 && tap.heard(word) {
			t.Errorf("the chatter sent %q", word)
		}
	}
}

// A wiretap is a network.Edge that records everything that a node sends, before it is encrypted.
type wiretap struct {
	mu   sync.Mutex
	sent strings.Builder
}

func (w *wiretap) heard(text string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return strings.Contains(w.sent.String(), text)
}

func (*wiretap) Connect(context.Context, network.Attempt) error            { return nil }
func (*wiretap) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }
func (w *wiretap) Wrap(c network.Conn, _ network.Info) network.Conn        { return tappedConn{c, w} }

type tappedConn struct {
	network.Conn
	tap *wiretap
}

func (c tappedConn) Write(p []byte) (int, error) {
	c.tap.mu.Lock()
	c.tap.sent.Write(p)
	c.tap.mu.Unlock()
	return c.Conn.Write(p)
}

func TestWhatIsEvictedShowsNothingOfASecretChat(t *testing.T) {
	t.Parallel()
	for name, secret := range map[string]node.Config{"offline": {Offline: true, Paused: "offline"}, "private": {Private: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			u.pull(u.model)
			u.Close()
			// survivors runs a copy of the chatter's folder, and returns the slices that stay when the cache is halved.
			survivors := func(prompt string, restart bool) (left []bool) {
				cfg := secret
				cfg.DataDir = t.TempDir()
				must(0, os.CopyFS(cfg.DataDir, os.DirFS(u.cfg.DataDir)))(t)
				for i := range s.Model.Len() {
					path := store.FileOf(filepath.Join(cfg.DataDir, node.SlicesDir), s.Model.Slice(i)).Path
					must(0, os.Chtimes(path, time.Time{}, time.Unix(int64(1e9-i), 0)))(t)
				}
				v := newUser(t, s, cfg)
				must(0, v.chat(v.model, prompt))(t)
				if restart {
					v.cfg = node.Config{DataDir: cfg.DataDir}
					v.restart()
				}
				v.SetLimits(node.Limits{DiskBytes: s.Model.Bytes() / 2})
				for i := range s.Model.Len() {
					left = append(left, v.Store().Has(s.Model.Slice(i).Hash))
				}
				return left
			}
			for _, restart := range []bool{false, true} {
				if a, b := survivors("Do I have a rare illness?", restart), survivors("hi", restart); !slices.Equal(a, b) {
					t.Errorf("with restart %v, two prompts leave different slices:\n%v\n%v", restart, a, b)
				}
			}
		})
	}
}

func TestACopyAfterAnOfflineChatBeginsNoPrivacy(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	_, file := u.publishOther("other", 1)
	must(u.Import(t.Context(), "other", file))(t)
	u.cfg.Offline = true
	u.cfg.Paused = "offline"
	u.restart()
	must(0, u.chat(u.model, "hi"))(t)
	must(u.Copy(t.Context(), "other", file))(t)
	if node.MayBePrivate(u.cfg.DataDir) {
		t.Error("the machine is private")
	}
}
