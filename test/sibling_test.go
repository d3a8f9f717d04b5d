//go:build unix

package test

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// sharedSlices counts the donated slices whose files the chatter has too.
func (m *machine) sharedSlices() (count int) {
	for _, f := range m.slices(wire.Donor) {
		if f.SharedWith(filepath.Join(m.data, wire.Chatter.String(), node.SlicesDir)) {
			count++
		}
	}
	return count
}

func TestADonorsOwnerPullsWithoutDownloadingOrStoringAnything(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	all := s.catalog().Models[0].Slices
	donor := s.donor(2)
	m := donor.on
	s.awaitCopies(1, 1)
	s.seed.kill()

	m.run("pull", "--all", model)
	if shared := m.sharedSlices(); shared != all {
		t.Errorf("%d of %d slices are stored once", shared, all)
	}
	wantWords(t, m.run("rm", model), "Freed 0 B")
	if kept := len(m.soundSlices(wire.Donor)); kept != all {
		t.Errorf("after rm the donor has %d of %d slices", kept, all)
	}

	donor.signal(syscall.SIGTERM)
	donor.succeed()
	m.run("pull", "--all", model) // nobody in the swarm has the model now
	m.run("leave", "--force")
	m.beginChat("--offline").wantReply(s.want)
}

func TestANewDonorTakesFromItsOwnersCacheUnlessThatIsPrivate(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	all := s.catalog().Models[0].Slices
	open, private := s.volunteer(), s.volunteer()
	open.run("pull", "--all", model)
	private.run("pull", "--all", "--private", model)

	open.donate(2)
	private.donate(2)
	s.awaitCopies(2, 2)
	if open.sharedSlices() != all || private.sharedSlices() != 0 {
		t.Errorf("of %d slices, the donors took %d from an open cache and %d from a private one", all, open.sharedSlices(), private.sharedSlices())
	}
}

// Promises 4 and 5: the cache is so small that chats adopt and evict without a pause.
func TestChatsThatAreKilledWhileTheyChurnTheCacheHarmNoDonatedCopy(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	smallCache := []string{"--cache", share(0.15)}
	donor := m.donate(2, smallCache...)
	s.awaitCopies(1, 1)
	s.seed.kill()
	donated := m.sliceFiles(wire.Donor)

	for round := range 4 {
		chats := []*process{m.beginChat(), m.beginChat(), m.beginChat()}
		eventually(t, "a reply has begun", func() bool { return chats[0].stdout.String() != "" || chats[0].hasExited() })
		time.Sleep(time.Duration(round) * 17 * time.Millisecond) // to land at different points of a slice
		donor.kill()
		for _, chat := range chats {
			chat.kill()
		}
		m.wantSameFiles(wire.Donor, donated)
		if sound := len(m.soundSlices(wire.Donor)); sound != len(donated) {
			t.Fatalf("round %d: %d of %d donated slices are sound", round, sound, len(donated))
		}
		donor = m.donate(2, smallCache...)
	}
	m.beginChat().wantReply(s.want)
	s.awaitCopies(1, 1)
}
