//go:build unix

package test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// rot flips a bit in every chunk of a file from one offset up to another.
func rot(t testing.TB, path string, from, to int64) {
	t.Helper()
	check(t, os.Chmod(path, 0o600))
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer f.Close()
	data := make([]byte, to-from)
	_, err = f.ReadAt(data, from)
	check(t, err)
	for i := 0; i < len(data); i += chunkBytes / 2 {
		data[i] ^= 1
	}
	_, err = f.WriteAt(data, from)
	check(t, err)
}

func (m *machine) rotSlices(role wire.Role) {
	m.t.Helper()
	for _, f := range m.slices(role) {
		rot(m.t, f.Path, 0, int64(f.Slice.Bytes))
	}
}

// Promise 1: a slice that rots on the chatter's own disk is fetched again, or else the chat fails.
func TestRottenSliceIsNeverUsed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	chatter := s.volunteer()
	chatter.beginChat().wantReply(s.want)
	chatter.rotSlices(wire.Chatter)
	chatter.beginChat().wantReply(s.want)

	chatter.rotSlices(wire.Chatter)
	s.seed.kill()
	chat := chatter.beginChat("--patience", "2s")
	chat.fail("no reachable holder")
	if got := chat.stdout.String(); got != "" {
		t.Errorf("it replied %q with no sound weights", got)
	}
}

// Promise 3: a chat that has been answered works offline after a restart, whatever the process had in memory.
func TestAChatRepairsWhatWasDamagedUnderARunningChatter(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, store.File){
		"weights": func(t *testing.T, f store.File) { rot(t, f.Path, 0, 1) },
		"hashes":  func(t *testing.T, f store.File) { rot(t, f.Path, int64(f.Slice.Bytes), int64(f.Slice.Bytes)+1) },
		"deleted": func(t *testing.T, f store.File) { check(t, os.Remove(f.Path)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			chatter := s.volunteer()
			chatter.beginChat().wantReply(s.want) // which leaves every file finished
			running := chatter.daemon("serve")
			chatter.beginChat().wantReply(s.want)
			for _, f := range chatter.slices(wire.Chatter) {
				damage(t, f)
			}
			chatter.beginChat().wantReply(s.want)

			running.kill()
			chatter.beginChat("--offline").wantReply(s.want)
		})
	}
}

// Promise 1: no holder sends a rotten byte, even though the receiver would catch it.
func TestRottenSliceIsNeverServed(t *testing.T) {
	t.Parallel()
	// Each leaves one holder in the swarm, and returns a way to rot all its experts.
	for name, holder := range map[string]func(*swarm) (rotAll func()){
		"seed": func(s *swarm) func() {
			return func() { rot(s.t, s.file, denseBytes, modelBytes) }
		},
		"donor": func(s *swarm) func() {
			donor := s.donor(2)
			s.awaitCopies(1, 1)
			s.seed.kill()
			return func() { donor.on.rotSlices(wire.Donor) }
		},
		"chatter": func(s *swarm) func() {
			chatter := s.volunteer()
			chatter.daemon("serve")
			chatter.run("pull", "--all", model)
			s.seed.kill()
			return func() { chatter.rotSlices(wire.Chatter) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newReadySwarm(t)
			rotAll := holder(s)
			spy := s.insider(node.Config{Patience: 10 * time.Second})
			m, err := spy.TrackerClient().Model(t.Context(), model)
			check(t, err)
			check(t, spy.Exchange().Fetch(t.Context(), wire.ClassDemand, m.Ref(m.Len()-1))) // it does serve sound slices

			rotAll()
			before := spy.Stats().ReceivedBytes
			err = spy.Exchange().Fetch(t.Context(), wire.ClassDemand, m.Ref(m.Len()-2))
			if _, ok := errors.AsType[*exchange.NoHolderError](err); !ok {
				t.Errorf("fetching a rotten slice: %v", err)
			}
			if sent := spy.Stats().ReceivedBytes - before; sent > 0 {
				t.Errorf("the %s sent %d bytes of a rotten slice", name, sent)
			}
		})
	}
}
