package test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// smallDisk gives the machine a real file system of its own, and returns a way to fill that to the brim.
func (m *machine) smallDisk() (fill func() (free func())) {
	err := syscall.Mount("tmpfs", m.data, "tmpfs", 0, "size=16m")
	if err != nil && os.Getenv("CI") == "" {
		m.t.Skipf("mounting a small disk takes root: %v", err)
	}
	check(m.t, err)
	m.t.Cleanup(func() { syscall.Unmount(m.data, syscall.MNT_DETACH) })
	return func() func() {
		filler := filepath.Join(m.data, "filler")
		if err := os.WriteFile(filler, make([]byte, 16<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			m.t.Fatalf("filling the disk: %v", err)
		}
		return func() { check(m.t, os.Remove(filler)) }
	}
}

// Promise 5: a full disk loses nothing that was reported, and nothing is reported that it did not take.
func TestDonorOnAFullDisk(t *testing.T) {
	t.Parallel()
	// The slices are many pages long, so that the disk fills in the middle of one.
	s := newSwarmOf(t, generate(t, 1, "--layers", "2", "--experts", "12", "--slice", "250kB"), "--new-swarm")
	m := s.volunteer()
	fill := m.smallDisk()
	m.daemon("donate", "--disk", "16MB", "--max-download", "500kB")
	eventually(t, "the donor has begun", func() bool { return s.reported() > 1 })

	before := s.reported()
	free := fill()
	for range 20 {
		time.Sleep(200 * time.Millisecond)
		reported := s.reported()
		if kept := len(m.soundSlices(wire.Donor)); kept < reported || reported < before {
			t.Fatalf("it reported %d slices before and %d now, and has %d", before, reported, kept)
		}
	}
	free()
	s.awaitCopies(1, 1)
	s.seed.kill()
	s.volunteer().beginChat().wantReply(s.want)
}

// Promises 3 and 5: on a full disk, what is there still works and what is not fails in words.
func TestChatterOnAFullDisk(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	fill := m.smallDisk()
	m.beginChat().wantReply(s.want)

	free := fill()
	m.beginChat().wantReply(s.want)
	const other = "what do they eat in winter"
	want := reference(t, s.file, other, tokens)
	if chat := m.begin("run", "--max-tokens", strconv.Itoa(tokens), model, other); chat.wait() == 0 {
		chat.wantReply(want) // it made room by evicting
	} else {
		chat.fail("no room")
	}
	m.soundSlices(wire.Chatter)
	free()
	m.begin("run", "--max-tokens", strconv.Itoa(tokens), model, other).wantReply(want)
}

// Promise 3: a full disk does not keep a node from starting, and serving what it has.
func TestRestartOnAFullDisk(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	fill := m.smallDisk()
	m.beginChat().wantReply(s.want)
	s.seed.kill()

	fill()
	m.daemon("serve")
	s.volunteer().beginChat().wantReply(s.want)
}

// The volunteer keeps what it passes on in memory.
func TestAVolunteerWithAFullDiskHelpsAndEvictsNothing(t *testing.T) {
	t.Parallel()
	s := newSwarmOfTwoModels(t, generate(t, 1))
	m := s.volunteer()
	fill := m.smallDisk()
	h := s.helper(m)
	fill()
	w := s.wishAt(h.daemon, downloads)
	watchUntil(t, "it passes slices on", func() bool { return w.got() > wishedAtOnce }, h.wantOwnSlices)
}

func TestADonorThatStartedOnAFullDiskObeysItsOwnerOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	fill := m.smallDisk()
	first := m.donate(1.1)
	s.awaitCopies(1, 1)
	first.kill()
	check(t, os.Remove(filepath.Join(m.data, "control.json")))

	free := fill()
	m.donate(1.1)
	s.awaitCopies(1, 1)
	free()
	eventually(t, "other commands find it", func() bool { return m.config().Command == "donate" })
	m.run("pause")
	s.awaitCopies(0, 0)
}

func TestAFullDiskDoesNotLoseTheCountOfTraffic(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	fill := m.smallDisk()
	check(t, os.MkdirAll(filepath.Join(m.data, "chatter"), 0o700))
	check(t, os.Symlink(t.TempDir(), filepath.Join(m.data, "chatter", "slices")))
	m.run("join", s.invite.String())
	m.beginChat().wantReply(s.want)
	counted := func() int64 {
		var ledger struct{ Bytes int64 }
		check(t, json.Unmarshal(readFile(t, filepath.Join(m.data, "traffic.json")), &ledger))
		return ledger.Bytes
	}
	stored := func() (bytes int64) {
		for _, f := range m.slices(wire.Chatter) {
			bytes += int64(f.Slice.Bytes)
		}
		return bytes
	}
	m.run("rm", model)
	before := counted()
	fill()
	m.begin("pull", "--all", model).wait()
	if more := counted() - before; stored() == 0 || more < stored() {
		t.Errorf("%d bytes were fetched, and %d counted", stored(), more)
	}
}

func TestAFullDiskWithNoCountYetKeepsToTheMonthlyCap(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	fill := m.smallDisk()
	check(t, os.MkdirAll(filepath.Join(m.data, "chatter"), 0o700))
	check(t, os.Symlink(t.TempDir(), filepath.Join(m.data, "chatter", "slices")))
	m.run("join", s.invite.String())
	m.beginChat().wantReply(s.want)
	m.run("rm", model)
	m.run("config", "monthly-cap", share(2))
	check(t, os.Remove(filepath.Join(m.data, "traffic.json")))
	free := fill()
	var fetched int64
	for range 4 {
		m.begin("pull", "--all", model).wait()
		for _, f := range m.slices(wire.Chatter) {
			fetched += int64(f.Slice.Bytes)
			check(t, os.Remove(f.Path))
		}
	}
	if fetched > 3*modelBytes {
		t.Errorf("%d bytes were fetched under a cap of %s", fetched, share(2))
	}
	m.begin("pull", "--all", model).fail("monthly-cap", "no room on this disk")
	free()
	m.beginChat().wantReply(s.want)
}
