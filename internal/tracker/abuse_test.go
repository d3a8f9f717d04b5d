package tracker_test

import (
	"crypto/ed25519"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// stranger dials a tracker under a new identity. It tries again if it is turned away, as it is while the tracker is short of CPU.
func stranger(t testing.TB, tracker wire.Peer) (network.Conn, wire.Peer) {
	_, key, _ := ed25519.GenerateKey(nil)
	host, err := network.New(network.Config{Key: key, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { host.Close() })
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		conn, err := host.Dial(t.Context(), tracker, network.Tracker, network.DialOptions{})
		if err == nil {
			return conn, host.Self()
		}
		if time.Since(began) > wire.Silence {
			t.Fatal(err)
		}
	}
}

func TestOneMachineWithManyNamesCannotCrowdOthersOut(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback network")
	}
	t.Parallel()
	t.Run("the tracker is full", func(t *testing.T) { floodWithManyNames(t, 256) })
	t.Run("the tracker has room for them all", func(t *testing.T) { floodWithManyNames(t, tracker.DefaultMaxPeers) })
}

// floodWithManyNames has one machine join under 1,000 names and flood a tracker, which must still serve another network.
func floodWithManyNames(t *testing.T, maxPeers int) {
	s := trackertest.New(t, 1)
	m := s.Publish("m", 10)
	s.Await("the seed has joined", func() bool { return len(s.Trackers[0].Metadata.Models()) == 1 })

	tr := s.Trackers[0].Tracker
	tr.SetMaxPeers(maxPeers)
	var admitted []network.Conn
	beat := time.Now()
	for range 1000 {
		conn, self := stranger(t, s.Invite.Trackers[0])
		wire.Write(conn, &wire.Hello{Self: self})
		if m, err := wire.NewReader(conn).Read(); err == nil && m.Kind() != wire.KindFull {
			admitted = append(admitted, conn)
		}
		// Send heartbeats, or some sessions would time out and make room for others.
		if time.Since(beat) > time.Second {
			for _, conn := range admitted {
				wire.Write(conn, &wire.Report{})
			}
			beat = time.Now()
		}
	}
	// On a slow machine, some have been idle for long enough to give way to others.
	if kept := len(admitted) - int(tr.Turnaways().Displaced); kept <= 0 || kept > maxPeers {
		t.Errorf("the tracker kept %d peers from one network", kept)
	}
	for _, conn := range admitted {
		// This peer asks as fast as it can, and reads none of the answers.
		go func() {
			for lookup := (&wire.Lookup{Refs: make([]manifest.Ref, wire.MaxLookupRefs)}); wire.Write(conn, lookup) == nil; {
			}
		}()
	}

	honest := s.Add(wire.Chatter, 1)
	honest.Listen = "127.0.1.1:0"
	if _, err := honest.Start().TrackerClient.Model(t.Context(), m.Name()); err != nil {
		t.Error(err)
	}
}

func TestAPeerIsToldThatTheTrackerIsFullAndGetsInLater(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	m := s.Publish("m", 10)
	s.Await("the seed has joined", func() bool { return len(s.Trackers[0].Metadata.Models()) == 1 })
	tr := s.Trackers[0].Tracker
	tr.SetMaxPeers(1)
	client := s.Add(wire.Chatter, 1).Start().TrackerClient
	s.Await("the chatter knows why it is out", func() bool { return errors.Is(client.Trouble(), network.ErrTrackerFull) })

	fetched := make(chan error, 1)
	go func() {
		_, err := client.Model(t.Context(), m.Name())
		fetched <- err
	}()
	tr.SetMaxPeers(2)
	if err := <-fetched; err != nil || client.ShutOut() != nil {
		t.Errorf("with room again, the chatter got %v, and is shut out by %v", err, client.ShutOut())
	}
}

func TestTrackerHangsUpOnNonsense(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	for name, script := range map[string]func(self wire.Peer) []wire.Message{
		"a report before Hello": func(wire.Peer) []wire.Message { return []wire.Message{&wire.Report{}} },
		"another's name":        func(wire.Peer) []wire.Message { return []wire.Message{&wire.Hello{Self: s.Seed.Host.Self()}} },
		"a forged catalogue":    func(wire.Peer) []wire.Message { return []wire.Message{&wire.Catalog{Envelope: []byte("{}")}} },
		"weights": func(self wire.Peer) []wire.Message {
			return []wire.Message{&wire.Hello{Self: self}, &wire.Chunks{Data: []byte{1}}}
		},
		"a change of role": func(self wire.Peer) []wire.Message {
			return []wire.Message{&wire.Hello{Self: self}, &wire.Hello{Self: wire.Peer{ID: self.ID, Role: wire.Donor}}}
		},
	} {
		conn, self := stranger(t, s.Invite.Trackers[0])
		wire.Write(conn, append(script(self), &wire.GetStatus{})...)
		for r := wire.NewReader(conn); ; {
			m, err := r.Read()
			if err != nil {
				break
			}
			if m.Kind() == wire.KindStatus {
				t.Errorf("after %s, the tracker was still answering", name)
				break
			}
		}
	}
}
