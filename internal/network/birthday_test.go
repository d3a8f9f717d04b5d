package network

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestBirthdayPunchesStayWithinARoutersTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r birthdayRation
		var rounds []time.Time
		for range 5000 {
			if r.begin() {
				if r.begin() {
					t.Fatal("two punches run at once")
				}
				for i := 0; i < 7 && r.allowRound(); i++ {
					rounds = append(rounds, time.Now())
					time.Sleep(200 * time.Millisecond)
				}
				r.end()
			}
			time.Sleep(100 * time.Millisecond)
		}
		if len(rounds) < 3*maxBirthdayRounds {
			t.Fatalf("only %d rounds were allowed in over 500 s", len(rounds))
		}
		const halfATable = 512 / transport.EntriesPerRound
		for i, at := range rounds[halfATable:] {
			if span := at.Sub(rounds[i]); span < 2*time.Minute {
				t.Fatalf("%d rounds were made in %v", halfATable+1, span)
			}
		}
	})
}

func TestWhoHasARationOfBirthdayPunches(t *testing.T) {
	sibling := &Host{connector: connector{birthdays: newBirthdayRation(Config{})}}
	if got := newBirthdayRation(Config{Sibling: sibling}); got == nil || got != sibling.connector.birthdays {
		t.Error("two nodes of one machine do not share a ration")
	}
	if newBirthdayRation(Config{MaxConns: volunteerConns - 1}) != nil {
		t.Error("a node that is to spare its router has a ration")
	}
}

var trackerOfSymmetricHost = wire.PeerID{9}

// symmetricHost returns a Host that takes itself to be behind a symmetric NAT at 203.0.113.1, and has a ration of birthday punches.
// It is paused, so that it sends nothing.
func symmetricHost(t *testing.T) *Host {
	h := newWorld(t).start(wire.ReachSymmetric, Config{Paused: true})
	h.connector.birthdays = new(birthdayRation)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reach.self = wire.Peer{ID: h.id, Reach: wire.ReachSymmetric}
	h.links[trackerOfSymmetricHost] = &TrackerLink{session: &TrackerSession{overUDP: true, heard: time.Now().Add(time.Hour)}}
	h.reach.public = netip.MustParseAddr("203.0.113.1")
	return h
}

func TestOnlyWeightsAreWorthABirthdayPunch(t *testing.T) {
	h := symmetricHost(t)
	cone := wire.Peer{ID: wire.PeerID{1}, Reach: wire.ReachCone}
	if h.Reaches(cone) || h.connector.routeFor(Proof, cone).birthday || !h.ReachesForWeights(cone) {
		t.Error("a cone NAT must count as reachable for weights, and for nothing else")
	}
	if h.ReachesForWeights(wire.Peer{ID: wire.PeerID{2}, Reach: wire.ReachSymmetric}) {
		t.Error("another symmetric NAT counts as reachable")
	}
	h.connector.calls.rememberFailure(cone.ID)
	if h.ReachesForWeights(cone) {
		t.Error("a punch that has just failed would be tried again")
	}
}

func TestAPunchOfTheWrongKindDoesNotBlockABirthdayPunch(t *testing.T) {
	h := symmetricHost(t)
	cone := wire.Peer{ID: wire.PeerID{1}, Reach: wire.ReachCone}
	if h.connector.notePunchFailed(cone); !h.ReachesForWeights(cone) {
		t.Error("no birthday punch would be tried")
	}
}

func TestNoBirthdayPunchIsCountedOnWithoutATracker(t *testing.T) {
	h := symmetricHost(t)
	h.links[trackerOfSymmetricHost].session.heard = time.Now().Add(-wire.Silence)
	if h.ReachesForWeights(wire.Peer{ID: wire.PeerID{1}, Reach: wire.ReachCone}) {
		t.Error("a cone NAT counts as reachable, though nobody could arrange the punch")
	}
}

func TestABirthdayPunchCannotBeAimed(t *testing.T) {
	h := symmetricHost(t)
	call := func(token uint64, addr string) *wire.Call {
		return &wire.Call{Token: token, Peer: wire.PeerID{2}, Way: wire.WayPunch, Addr: netip.MustParseAddrPort(addr), BirthdayReach: wire.ReachSymmetric}
	}
	for _, addr := range []string{"203.0.113.1:4100", "[2001:db8::1]:4100"} {
		if h.connector.answerBirthday(call(1, addr)).Accepted {
			t.Errorf("a punch at %s was accepted", addr)
		}
	}

	standIn, sent := introducerAt(t, h, "198.51.100.1:4100", true)
	standIn.Hear(call(2, "192.0.2.1:4100"))
	if (<-sent).(*wire.Reply).Birthday {
		t.Error("a stand-in's call has begun a birthday punch")
	}
	placed := h.connector.calls.place(wire.PeerID{2}, 1)
	standIn.Hear(&wire.Reply{Token: placed.token, Peer: placed.to, Accepted: true, Addr: netip.MustParseAddrPort("192.0.2.1:4100"), Birthday: true})
	if (<-placed.replies).Birthday {
		t.Error("a stand-in's reply would begin a birthday punch")
	}

	if !h.connector.answerBirthday(call(3, "192.0.2.1:4100")).Birthday {
		t.Error("the same call was declined when a tracker passed it on")
	}
}
